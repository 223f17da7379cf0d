"""docs/recovery.md: revoked tokens stay revoked. One that is newer than the backup is revoked while the store is down, and its node
tells the store later. `restore` must not take it for a lost one, which the operator should make again."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1")
    must(tool(c, "backup", "b"))
    c.new_token("leaked", "read")
    c.kill("store")
    assert c.call("DELETE", "/v1/tokens/leaked").status == 504
    c.start("store")
    assert await_store(c) and wait_until(lambda: keys(c, "revoked-tokens/"), 30)
    wait_until(lambda: not keys(c, "names/"), 5)
    stop(c)
    lose_catalog(c)
    said = must(restore_anyway(c, "b")).said
    expect("leaked" not in said, said)


main(case)
