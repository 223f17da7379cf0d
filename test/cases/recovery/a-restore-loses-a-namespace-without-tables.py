"""docs/reference/tables.md: "A namespace stays when its last table goes, until an engine drops it". docs/recovery.md: a restore brings back the namespaces.

A namespace that came with its first table is not in the settings log. If that table is dropped just now, a restore loses the namespace
and names no loss, and an engine's CREATE TABLE there gets 404. With CONTROL=1 there is no restore."""
import os

from _durability_parts import keys, lose_catalog, must, start, stop, tool
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    assert wait_until(lambda: any(int(k.split("-")[1], 16) == int(k.split("-")[2], 16) for k in keys(c, "settings/")), 30)  # the daily snapshot
    c.create("north.scans")
    c.call("DELETE", "/v1/tables/north.scans").ok()
    c.call("GET", "/iceberg/rw/v1/namespaces/north").ok()
    stop(c)
    if not os.environ.get("CONTROL"):
        lose_catalog(c)
        must(tool(c, "restore"))
    start(c)
    schema = {"type": "struct", "fields": [{"id": 1, "name": "id", "type": "long", "required": False}]}
    made = c.call("POST", "/iceberg/rw/v1/namespaces/north/tables", {"name": "scans", "schema": schema})
    expect(made.status == 200, f"after a restore without a loss, CREATE TABLE north.scans gets {made.status}: {made.text}")


main(case)
