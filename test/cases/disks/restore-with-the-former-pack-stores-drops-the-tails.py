"""P1 and P88: a restore keeps every acknowledged write, or names the loss. The packs were moved back to the main store, and the operator's
restore still has the former --pack-stores. It must be refused or find the packs, and one without the flag must then keep every row."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2 --pack-stores 3")
    former = ",".join(map(c.url, c.names("pack-store")))
    c.create("t")
    stop(c)
    must(tool(c, "pack-stores", "move"))
    set_flag(c, "--pack-stores", None)
    start(c)
    must(tool(c, "backup", "b"))
    write(c, "t", *range(20))
    c.kill(*c.nodes)
    lose_catalog(c)
    if (done := restore_anyway(c, "b", "--pack-stores", former)).returncode:
        done = must(restore_anyway(c, "b"))
    tool(c, "pack-stores", "move")  # The nodes would ask for this. It is refused if there is nothing to move.
    start(c)
    expect(ids(c, "t") == list(range(20)), f"of 20 acknowledged rows the table has {ids(c, 't')}, and restore said: {done.said}")


main(case)
