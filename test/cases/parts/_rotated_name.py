"""docs/reading.md: once another table has had a name, `after=` and `version=` get 409 without a generation.

A table is built under a temporary name, gets the name scans and a retention rule, and is later rotated away. Its history is trimmed past that.
A reader that comes back with after=3 gets 409. After a restore that names no loss it gets 200, and silently misses the new table's first rows.
With CONTROL=1 the nodes are only restarted."""
import os

from _durability_parts import keys, lose, lose_catalog, must, start, stop, tool, write
from harness import Cluster, expect, wait_until

OLD = [{"id": 0, "at": "2020-01-01T00:00:00Z"}]


def resume_after_a_restore(loses_names):
    c = Cluster("--nodes 2", epoch_length="250ms", erase_within="40s")
    c.create("scans_new", id="long", at="timestamptz")
    c.call("PATCH", "/v1/tables/scans_new", {"name": "scans"}).ok()
    c.call("PATCH", "/v1/tables/scans", {"retention": {"column": "at", "keep": "24h"}}).ok()
    seen = c.append("scans", OLD).ok().json()["version"]
    c.call("PATCH", "/v1/tables/scans", {"name": "scans_old"}).ok()
    c.create("scans")
    write(c, "scans", 1, 2, 3, 4, 5)
    assert wait_until(lambda: c.append("scans_old", OLD).ok() and c.versions("scans_old")[0]["version"] > 8, 200, 1)
    resume = lambda: c.call("GET", f"/v1/tables/scans/rows?after={seen}")
    assert resume().status == 409

    stop(c)
    for key in keys(c, "former-names/") if loses_names else []:
        lose(c, key)
    if not os.environ.get("CONTROL"):
        lose_catalog(c)
        must(tool(c, "restore"))
    start(c)
    read = resume()
    expect(read.status == 409, f"after={seen} of the former table gets {read.status}, and of the new table's rows 1 to 5 only {read.text}")
