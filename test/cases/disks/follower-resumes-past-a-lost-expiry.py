"""A follower never passes a gap. No stamp follows an expiry, so the version log may lack one that a reader has seen.
A restore then gave its number to the next write, and a reader that went on from there missed that write."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1", epoch_length="10m")
    c.create("t", id="long", at="timestamptz")
    c.append("t", [{"id": 1, "at": "2001-01-01T00:00:00Z"}, {"id": 2, "at": "2099-01-01T00:00:00Z"}]).ok()
    version = c.call("PATCH", "/v1/tables/t", {"retention": {"column": "at", "keep": "90d"}}).ok().json()["version"]
    stop(c)
    start(c)  # A node looks for expired rows when it joins.
    time.sleep(7)  # A read of a newer version than this would ask for a stamp.
    read = c.call("GET", "/v1/tables/t/rows").ok()
    seen = int(read.headers["Turntable-Version"])
    assert seen > version and len(read.lines()) == 1, "the row has not expired"
    c.kill(*c.nodes)
    lose_catalog(c)
    must(tool(c, "restore", "--keep-retention"))
    start(c)
    landed = c.append("t", [{"id": 3, "at": "2099-01-01T00:00:00Z"}]).ok().json()["version"]
    rest = c.call("GET", f"/v1/tables/t/rows?after={seen}", headers={"Turntable-Generation": read.headers["Turntable-Generation"]})
    expect(rest.status == 409 or [row["id"] for row in rest.ok().lines()] == [3], f"a reader that had seen version {seen} misses the write in version {landed}")


main(case)
