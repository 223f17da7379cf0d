# takes: 30
"""A deleted value leaves the store within --erase-within. A restore gives up one lost pack, and sets aside others. A row in those is then deleted."""
from _durability_parts import SHORT, ids, keys, lose, must, start, stop, tool, write
from harness import Cluster, expect, main, wait_until

ERASE_WITHIN = 60


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1)
    first = keys(c, "packs/")
    write(c, "t", 2)
    stop(c)
    for key in first:
        lose(c, key)
    must(tool(c, "restore", "--overwrite", "--accept-loss"))
    assert any("/packs/" in key for key in keys(c, "set-aside/"))
    c.parts[c.nodes[0]]["env"].append(f"TURNTABLE_ERASE_WITHIN={ERASE_WITHIN}s")
    start(c, SHORT)
    assert ids(c, "t") == [2]
    c.call("DELETE", "/v1/tables/t/rows?where=id.eq.2").ok()
    expect(wait_until(lambda: not keys(c, "set-aside/"), ERASE_WITHIN, 1), f"after the deadline the store has {keys(c, 'set-aside/')}")


main(case)
