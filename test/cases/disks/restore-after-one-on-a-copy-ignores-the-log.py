"""P1 and P88: a restore keeps every acknowledged write. The cluster moves to another bucket, as documented, and then loses its catalog.
The first restore still has the former --store. Nodes refuse the result, and advise `restore --overwrite`. With the right store,
that must bring back the writes since the move, which the version log has."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2")
    c.create("t")
    write(c, "t", 0)
    must(tool(c, "backup", "b"))
    stop(c)
    set_flag(c, "--store", right := add_copy(c, "right", 6000))
    start(c)
    write(c, "t", *range(1, 21))
    c.kill(*c.nodes)
    lose_catalog(c)
    must(tool(c, "restore", "b"))
    done = tool(c, "restore", "b", "--overwrite", store=right)
    if done.returncode:  # A write that was sent to the store twice may look like a lost one.
        expect("--accept-loss" in done.said and "passed over" not in done.said, done.said)
        done = must(tool(c, "restore", "b", "--overwrite", "--accept-loss", store=right))
    start(c)
    expect(ids(c, "t") == list(range(21)), f"of 21 acknowledged rows the table has {ids(c, 't')}, and restore said: {done.said}")


main(case)
