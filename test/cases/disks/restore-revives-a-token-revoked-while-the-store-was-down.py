"""docs/recovery.md: a restore names what it undoes. The page admits this gap: a token is revoked while the store is down,
and its node stops before the store is back. Only the catalog then knows of it, and a restore from an earlier backup revives the token."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    token = c.new_token("leaked", "read")
    must(tool(c, "backup", "b"))
    c.kill("store")
    if c.call("DELETE", "/v1/tokens/leaked").status >= 300:
        return "the revocation was refused"
    c.kill(*c.nodes)
    c.start("store")
    assert await_store(c)
    lose_catalog(c)
    done = tool(c, "restore", "b")
    if done.returncode == 0 and "leaked" not in done.said:
        start(c)
        expect(ids(c, "t", token=token) is None, "restore exited 0 without a word of the token, which reads again")


main(case)
