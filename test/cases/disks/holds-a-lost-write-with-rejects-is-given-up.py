"""docs/recovery.md: a write whose pack is lost can be given up while the nodes run. That also goes for a write that had a reject."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1)
    before = keys(c, "packs/")
    version = c.call("POST", "/v1/tables/t/rows?bad_rows=divert", [{"id": 2}, {"id": "no number"}]).ok().json()["version"]
    packs = set(keys(c, "packs/")) - set(before)
    c.call("POST", "/v1/tables/t/rows?bad_rows=divert", [{"id": 3}, {"id": "nor this"}]).ok()
    stop(c)
    for key in packs:
        lose(c, key)
    start(c, SHORT)
    for part in ("rows", "rejects"):
        reply = c.call("DELETE", f"/v1/tables/t/{part}?where=_turntable_version.eq.{version}")
        expect(reply.status == 200, f"the delete of its {part} gets {reply.status} {reply.text}")
    expect(wait_until(lambda: c.versions("t")[-1]["kind"] == "checkpoint", 30), "the table gets no checkpoint")
    expect(ids(c, "t") == [1, 3] and len(c.call("GET", "/v1/tables/t/rejects").ok().lines()) == 1, f"the table has {ids(c, 't')}")
    expect(tool(c, "verify").returncode == 0, "verify finds problems")


main(case)
