# takes: 50
"""docs/second-region.md: once a mirror finds its copy promoted, the first region's nodes refuse reads and writes, and say why. Nothing else stops them:
neither a rehearsal, nor a head that was written without the secret. A restore of the catalog gives that region's rows back.

One node is of the last release. The first region's catalog is down during the promotion, and comes back afterwards."""
import json
import time

import harness
from _durability_parts import add_part, ids, must, put, start, stop, tool, write
from _known_builds import THIS, build, restart
from _regions import add_mirror, await_copy_of, head, promote
from harness import Cluster, expect, main, wait_until


def check_only_a_promotion_counts(c: Cluster, copy: str) -> None:
    trial = add_part(c, "trial", "store", 9105)
    must(tool(c, "restore", "--rehearse", copy, catalog=add_part(c, "trial-catalog", "catalog", 9120), store=trial, bare=True))
    stop(c, "mirror")
    real = head(c)
    rehearsed = {**head(c, "trial"), "id": real["id"], "rehearses": ""}
    for n, forged in enumerate([{**real, "promoted": True}, {**real, "promoted": True, "promotion_signatures": [real["signature"]]}, rehearsed]):
        put(c, "mirror-head", json.dumps(forged).encode(), "copy")
        assert tool(c, "mirror", "--to", copy).returncode == 1
        expect(tool(c, "verify").returncode == 0, f"the first region has been stopped by {forged}")
        write(c, "scans", 2 + n)
    assert tool(c, "mirror", "--to", trial).returncode == 1
    put(c, "mirror-head", json.dumps(real).encode(), "copy")
    c.start("mirror")


def case() -> None:
    build("57518ada")
    c = Cluster("--nodes 2")
    harness.BINARY = THIS
    new, old = c.nodes
    assert restart(c, new, THIS)
    copy = add_part(c, "copy", "store", 9100)
    c.create("scans")
    write(c, "scans", 1)
    add_mirror(c, "mirror", copy, "--interval", "200ms")
    await_copy_of(c, time.time())
    check_only_a_promotion_counts(c, copy)
    await_copy_of(c, time.time())

    c.pause(*c.names("catalog"))
    promote(c, copy)
    c.resume(*c.names("catalog"))
    expect(wait_until(lambda: not c.is_running("mirror"), 60), f"the mirror goes on: {c.log('mirror')[-400:]}")
    expect(wait_until(lambda: "promoted" in c.call("GET", "/v1/tables/scans/rows", node=new).text, 30), "a node of the first region does not say that it has been replaced")
    expect(wait_until(lambda: "refusing all reads and writes" in c.log(old), 30), "a node of the last release goes on")
    answers = [c.append("scans", [{"id": 666}], node=node) for node in c.nodes]
    expect([a.status for a in answers] == [503, 503] and "promoted" in answers[0].text, f"the first region answers writes with {[a.text for a in answers]}")
    stop(c)
    c.start(new)
    expect(wait_until(lambda: not c.is_running(new), 30) and "promoted" in c.log(new).splitlines()[-1], f"a node that is started again: {c.log(new)[-400:]}")

    must(tool(c, "restore", "--overwrite"))
    assert tool(c, "mirror", "--to", copy).returncode == 1
    start(c)
    expect(ids(c, "scans") == [1, 2, 3, 4], f"after a restore, and another start of its mirror, the first region has {ids(c, 'scans')}")


main(case)
