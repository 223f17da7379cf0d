"""docs/reference/restore.md: "Revoked tokens stay revoked". docs/recovery.md: "If the store has lost objects too, restore names each loss, changes nothing, and exits with 1".
A token is revoked, and the cluster goes on taking writes for ten seconds. The store loses the newest part of the settings log, and the catalog is lost.
The restore exits with 0 and names no loss, and the token works again. With CONTROL=1 the store loses nothing."""
import os
import time

from _durability_parts import keys, lose, lose_catalog, start, tool, write
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 2")
    c.create("t")
    token = c.new_token("stolen", "admin")
    time.sleep(5)  # until the first snapshot of the log has been replaced
    before = set(keys(c, "settings/"))
    c.call("DELETE", "/v1/tokens/stolen").ok()
    newest = set(keys(c, "settings/")) - before
    for i in range(10):
        write(c, "t", i)
        time.sleep(1)
    assert c.call("GET", "/v1/tables/t", token=token).status == 401
    c.kill(*c.nodes)
    print("lost:", newest, "of", keys(c, "settings/"))
    for key in [] if os.environ.get("CONTROL") else newest:
        lose(c, key)
    lose_catalog(c)
    restored = tool(c, "restore")
    if restored.returncode:
        return "the restore names the loss"
    start(c)
    assert len(c.rows("t")) == 10
    expect(c.call("GET", "/v1/tables/t", token=token).status == 401, "the restore exited with 0, and the revoked admin token works again")


main(case)
