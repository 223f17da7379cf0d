"""docs/reference/restore.md: "Revoked tokens stay revoked". A node raises a cluster from format 3, and crashes before it has noted a last revocation
in the store. To delete the note stands for that crash. The node starts again, and later a restore goes by a backup from before the revocation."""
import _durability_parts
import harness
from _durability_parts import (
    keys,
    lose,
    lose_catalog,
    must,
    restore_anyway,
    start,
    tool,
)
from _known_builds import THIS, build, migrate
from harness import Cluster, expect, main, wait_until


def case() -> None:
    _durability_parts.BINARY = build("08d015a")
    c = Cluster("--nodes 1")
    leaked = c.new_token("leaked", "admin")
    must(tool(c, "backup", "b"))
    c.call("DELETE", "/v1/tokens/leaked").ok()
    assert migrate(c)
    harness.BINARY = _durability_parts.BINARY = THIS
    c.kill(*c.nodes)
    (note,) = keys(c, "revoked")
    lose(c, note)
    start(c)
    wait_until(lambda: keys(c, "revoked"), 20)
    c.kill(*c.nodes)
    lose_catalog(c)
    must(restore_anyway(c, "b"))
    start(c)
    expect(c.call("GET", "/v1/tables", token=leaked).status == 401, "the revoked token works again")


main(case)
