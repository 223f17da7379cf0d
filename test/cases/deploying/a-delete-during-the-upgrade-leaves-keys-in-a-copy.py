"""docs/reference/tables.md: a delete has no tombstones before format 7, so a follower and a read with `after` must get an error there, and not keep the key.
From that format on they get the tombstone, and it outlives the catalog. It needs test/upgrade/build-release."""
import contextlib
import http.client
import urllib.request

import harness
from _copies import keyed
from _durability_parts import lose_catalog, must, start, tool
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main, wait_until


def case() -> None:
    build("4b71e2c3")
    c = Cluster("--nodes 2")
    harness.BINARY = THIS
    keyed(c, "parcels", "state:string")
    first = c.append("parcels", [{"id": n, "state": "found"} for n in (1, 2, 3)]).ok().json()["version"]
    assert restart(c, c.nodes[0], THIS)
    follower = urllib.request.urlopen(urllib.request.Request(c.url(0) + "/v1/tables/parcels/rows?follow=true", headers={"Authorization": f"Bearer {c.token}"}), timeout=30)
    assert all(follower.readline() for _ in range(3))
    silent = c.call("DELETE", "/v1/tables/parcels/rows?where=id.eq.1").ok().json()["version"]
    c.append("parcels", [{"id": 4, "state": "found"}]).ok()
    with contextlib.suppress(ConnectionError, http.client.HTTPException):
        expect(b'"id":4' not in follower.readline(), "a follower has gone on past a delete of which it was not told")
    assert restart(c, c.nodes[1], THIS)
    reply = c.call("GET", f"/v1/tables/parcels/rows?after={first}")
    expect(reply.status == 410, f"the changes across a delete at format 6 are {reply.status} {reply.text}")

    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 15)
    assert wait_until(lambda: all("turntable_cluster_format 8" in c.call("GET", "/metrics", node=n).text for n in (0, 1)), 20)
    c.call("DELETE", "/v1/tables/parcels/rows?where=id.eq.2").ok()
    c.kill(*c.nodes)
    lose_catalog(c)
    must(tool(c, "restore"))
    start(c)
    changes = c.rows("parcels", f"?after={silent}")[-1:]
    expect(changes == [{"id": 2, "state": None, "_turntable_deleted": True}], f"after a restore, the changes across a delete at format 7 are {changes}")


main(case)
