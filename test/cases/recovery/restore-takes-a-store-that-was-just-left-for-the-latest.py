"""docs/recovery.md: `restore` "names each loss". The cluster moves to a copy of its bundled store, and then loses its catalog.
The operator restores without --failed-at, and by mistake gives the former store, which is still running."""
from _durability_parts import add_copy, lose_catalog, set_flag, start, stop, tool, write
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1)
    stop(c)
    set_flag(c, "--store", add_copy(c, "new", 9100))
    start(c)
    write(c, "t", 2)
    stop(c)
    lose_catalog(c)
    expect(tool(c, "restore", bare=True).returncode == 1, "restore has named no loss on a store that lacks an acknowledged write")


main(case)
