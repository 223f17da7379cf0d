# seconds: 600
"""Promises 1 and 4. The version log has nothing of the tails that 08d015a has left, nor of those that a restore has made, and has those of 52f489f5 in its own form.
Their tables must take writes at once all the same, and those writes must outlive the catalog."""
from concurrent.futures import ThreadPoolExecutor

import _durability_parts
import harness
from _durability_parts import *
from _known_builds import THIS, build, migrate, restart
from harness import Cluster, expect, main, wait_until

TAILS = {"long": 300, "longer": 600, "short": 3}


def case(release):
    build(release)
    c = Cluster(epoch_length="10m")
    for name in TAILS:
        c.create(name)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: write(c, name, *range(TAILS[name])), TAILS))
    if release != "4b71e2c3":
        assert migrate(c)
    else:
        for part in [*c.nodes, *c.names("store"), *c.names("catalog")]:
            assert restart(c, part, THIS)
    harness.BINARY = _durability_parts.BINARY = THIS
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 15)
    for more, after in enumerate(["the upgrade", "a restore"]):
        for node, (name, n) in enumerate(TAILS.items()):
            reply = c.append(name, [{"id": n + more}], node=node, timeout=15)
            expect(reply.status == 200, f"after {after}, a write to {name} gets {reply.status} {reply.text}")
        c.kill(*c.nodes)
        lose_catalog(c)
        must(restore_anyway(c))
        start(c)
        for name, n in TAILS.items():
            expect(ids(c, name) == list(range(n + more + 1)), f"after {after} and the loss of the catalog, {name} has {len(ids(c, name) or [])} rows")
    c.down()


main(lambda: case("4b71e2c3") or case("143dcc3b") or case("52f489f5") or case("08d015a"))
