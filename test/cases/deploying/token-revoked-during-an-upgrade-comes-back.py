# takes: 100
# seconds: 600
"""P95, and docs/reference/restore.md: "Revoked tokens stay revoked". The backup is that of step 1 of docs/operating.md. A token is revoked through
a node that still runs the earlier release, and the upgrade is finished. After a lost catalog and a restore, the token must still be refused."""
import harness, _durability_parts
from _durability_parts import *
from _known_builds import THIS, build, migrate, restart
from harness import Cluster, expect, main, wait_until


def case(release):
    _durability_parts.BINARY = build(release)
    c = Cluster("--nodes 2")
    c.create("t")
    leaked = c.new_token("leaked", "admin")
    must(tool(c, "backup", "b"))
    if release != "4b71e2c3":
        c.call("DELETE", "/v1/tokens/leaked", node=1).ok()
        assert migrate(c)
    else:
        assert restart(c, c.nodes[0], THIS)
        c.call("DELETE", "/v1/tokens/leaked", node=1).ok()
        for part in [c.nodes[1], *c.names("store"), *c.names("catalog")]:
            assert restart(c, part, THIS)
    harness.BINARY = _durability_parts.BINARY = THIS
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 20)
    write(c, "t", 1)
    c.kill(*c.nodes)
    lose_catalog(c)
    done = must(restore_anyway(c, "b"))
    start(c)
    expect(c.call("GET", "/v1/tables", token=leaked).status == 401, f"the revoked token works again, and restore said: {done.said}")
    c.down()


main(lambda: case("4b71e2c3") or case("143dcc3b") or case("52f489f5") or case("08d015a"))
