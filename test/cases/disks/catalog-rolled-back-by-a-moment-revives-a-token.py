"""docs/guarantees.md: "A catalog that has gone back in time is noticed and refused".
The catalog comes back from a snapshot taken just before a token was revoked, and the node has crashed with it."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    token = c.new_token("leaked", "read")
    before = keys(c, "rollback-markers/")[-1]
    assert wait_until(lambda: keys(c, "rollback-markers/")[-1] != before, 30, 0.01)
    copy_disk(c, "catalog-1", "snapshot")
    c.call("DELETE", "/v1/tokens/leaked").ok()
    c.kill(*c.nodes)
    swap_disk(c, "catalog-1", "right", "snapshot")
    start(c, ready=False)
    wait_until(lambda: not c.is_running(c.nodes[0]) or c.await_ready(seconds=1), 15)
    expect(not c.is_running(c.nodes[0]) or ids(c, "t", token=token) is None, "the revocation was acknowledged, and the token reads again")


main(case)
