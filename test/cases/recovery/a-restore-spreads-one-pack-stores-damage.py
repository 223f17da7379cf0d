# fails: packs now have no sound copy, and the table can't be read
"""docs/reference/stores.md: if one pack store "has damaged a pack", clients see "nothing". docs/recovery.md: `restore` brings back "every acknowledged write".

The cluster has the advised `--put-budget 120`, so most packs are in two stores. The nodes crash and the catalog is lost. One pack store has wrong bytes
in its packs and does not notice, as a store without checksums can. `restore` finds every write sound in another store, and exits with 0.
But it has stored the damaged copies of the last packs over the sound ones. CONTROL=1 damages nothing."""
from _durability_parts import ids, lose_catalog, must, start, tool
from _operator_parts import MARK, damage_first, spoilt
from harness import Cluster, expect, main

WRITES = 30


def play():
    c = Cluster("--nodes 1 --pack-stores 3", put_budget=120)
    c.create("t")
    for n in range(WRITES):
        c.append("t", [{"id": n, "val": MARK}], key=f"key-{n}").ok()
    c.kill(*c.nodes)
    stores = [name for name in c.parts if name.startswith("pack")]
    damage_first(c, stores)
    lose_catalog(c)
    must(tool(c, "restore"))
    start(c)
    expect(ids(c, "t") == list(range(WRITES)), f"{len(spoilt(c, stores))} packs now have no sound copy, and the table can't be read")
    c.down()


def case():
    for _ in range(3):  # Only the writes after the last stamp are replayed, and there may be few.
        play()


main(case)
