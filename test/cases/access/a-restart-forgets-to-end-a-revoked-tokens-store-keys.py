# takes: 45
"""docs/security.md: "The bundled store stops taking those keys a second or two after their token is revoked".

A token is revoked while the bundled store is down, and the nodes are restarted before the store is back. Only their memory said that the store
had yet to be told. The token is then in no list and gets 401, so it can't be revoked again, but its keys go on reading the table.
With CONTROL=1 the nodes keep running."""
import os

from _durability_parts import await_store, stop
from _hostile_parts import Engine
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster()
    c.create("scans")
    c.append("scans", [{"id": 1}]).ok()
    thief = Engine(c, c.new_token("stolen", "read", tables=["scans"]), "scans", base="/iceberg")
    url = thief.loaded["metadata"]["snapshots"][-1]["manifest-list"]
    assert thief.s3("GET", url)[0] == 200
    c.kill("store")
    print(c.call("DELETE", "/v1/tokens/stolen").text)
    assert wait_until(lambda: c.call("GET", "/v1/tables/scans/rows", token=thief.token).status == 401, 10)
    if not os.environ.get("CONTROL"):
        stop(c)
    c.start(*(name for name in c.parts if not c.is_running(name)))
    assert await_store(c) and c.await_ready()
    assert "stolen" not in c.call("GET", "/v1/tokens").ok().text
    c.call("DELETE", "/v1/tokens/stolen")
    expect(wait_until(lambda: thief.s3("GET", url)[0] != 200, 30, 1), "30 s after the restart, the keys of a revoked token still open the table's files")


main(case)
