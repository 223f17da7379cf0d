"""docs/reference/restore.md: "Revoked tokens stay revoked". docs/recovery.md: "If the store has lost objects too, restore names each loss, changes nothing, and exits with 1".
After a backup, one token is revoked and another is made. The store loses its few objects under settings/, and the catalog is lost. The restore takes the cluster
for one from before format 5, and exits with 0. The revoked token works again, and the new one is gone. With CONTROL=1 the store loses nothing."""
import os
import time

from _durability_parts import keys, lose, lose_catalog, must, start, tool, write
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 2")
    c.create("t")
    stolen = c.new_token("stolen", "admin")
    must(tool(c, "backup", "routine.backup"))
    c.call("DELETE", "/v1/tokens/stolen").ok()
    later = c.new_token("later", "admin")
    for i in range(5):
        write(c, "t", i)
        time.sleep(1)
    c.kill(*c.nodes)
    for key in [] if os.environ.get("CONTROL") else keys(c, "settings/"):
        lose(c, key)
    lose_catalog(c)
    if tool(c, "restore", "routine.backup").returncode:
        return "the restore names the loss"
    start(c)
    got = [c.call("GET", "/v1/tables/t", token=token).status for token in (stolen, later)]
    expect(got == [401, 200], f"the restore exited with 0. The revoked token gets {got[0]}, and the one that was made after the backup {got[1]}")


main(case)
