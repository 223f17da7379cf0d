"""docs/recovery.md: a restore names each loss. A write is acknowledged while one pack store is away. The other two then come back from snapshots
that lack it, and the catalog is lost. The restore must bring the write back, or else refuse."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1 --pack-stores 3")
    away, *others = [name for name in c.parts if name.startswith("pack-store")]
    c.create("t")
    write(c, "t", 1)
    assert wait_until(lambda: keys(c, "pack-moves/"), 20)
    for name in others:
        copy_disk(c, name, f"snapshot-{name}")
    c.kill(away)
    assert wait_until(lambda: c.append("t", [{"id": 2}], key="second").status == 200, 20)
    c.kill(*c.nodes)
    c.start(away)
    for name in others:
        swap_disk(c, name, f"lost-{name}", f"snapshot-{name}")
    lose_catalog(c)
    assert await_store(c, away, *others)
    done = tool(c, "restore")
    assert done.returncode == 0 or "--accept-loss" in done.said, done.said
    expect(done.returncode or re.search(r"(?m)^t .* 2$", done.said), f"a restore exits 0 without both acknowledged rows: {done.said}")


main(case)
