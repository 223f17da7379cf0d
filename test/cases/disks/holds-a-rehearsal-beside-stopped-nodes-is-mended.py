"""docs/recovery.md: if a rehearsal has made the nodes refuse their catalog, `restore --overwrite` on that catalog mends it, and loses nothing."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1)
    must(tool(c, "backup", "b"))
    write(c, "t", 2, 3)
    stop(c)
    must(tool(c, "restore", "b", "--accept-loss", catalog=add_part(c, "spare", "catalog", 7950)))
    done = tool(c, "restore", "--overwrite")
    expect(done.returncode == 0, done.said)
    start(c)
    write(c, "t", 4)
    expect(ids(c, "t") == [1, 2, 3, 4], f"the table has {ids(c, 't')}")


main(case)
