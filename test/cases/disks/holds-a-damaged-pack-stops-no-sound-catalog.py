"""All nodes crash just after a write, and its pack rots. The catalog has that write, so the nodes must start, and both tables must take writes."""
from _durability_parts import get, ids, keys, rot, start, write
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("t")
    c.create("u")
    for i in range(5):  # The lanes open.
        write(c, "u", i)
    before = keys(c, "packs/")
    write(c, "t", 1)
    c.kill(*c.nodes)
    for key in keys(c, "packs/"):
        if key not in before and "~2-" not in key and get(c, key):
            rot(c, key)
    start(c)
    write(c, "t", 2)
    write(c, "u", 5)
    expect(ids(c, "u") == list(range(6)), "the other table has lost rows")


main(case)
