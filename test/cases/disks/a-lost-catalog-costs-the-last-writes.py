"""The brief: data that was confirmed as saved is never lost. The default catalog of one member loses its disk, and the store is whole.
A write that came after both the backup and its table's last checkpoint was in a pack, but `restore` could only name the loss."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1)
    must(tool(c, "backup", "b"))
    write(c, "t", 2)
    c.kill(*c.nodes)
    lose_catalog(c)
    must(restore_anyway(c, "b"))
    start(c)
    expect(ids(c, "t") == [1, 2], f"after the restore the table has {ids(c, 't')}")


main(case)
