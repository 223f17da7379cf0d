"""docs/recovery.md: a restore names each loss. With pack stores, only those show the writes that came after the backup.
So it must find them although it is given neither a backup nor --pack-stores, and must not take empty ones for proof that there were none."""
from _durability_parts import *
from harness import *


def loses_nothing_silently(c, what, *words):
    done = tool(c, "restore", *words)
    if done.returncode:
        expect("--accept-loss" in done.said, f"{what}, a restore fails: {done.said}")
    else:
        expect(re.search(r"(?m)^t .* 3$", done.said), f"{what}, a restore exits 0 without the 3 acknowledged rows: {done.said}")


def case():
    c = Cluster("--nodes 1 --pack-stores 3", epoch_length=SHORT)
    stores = [name for name in c.parts if name.startswith("pack-store")]
    c.create("t")
    write(c, "t", 0)
    await_checkpoint(c, "t")
    wait_until(lambda: keys(c, "pack-moves/"), 10)
    stop(c)
    must(tool(c, "backup", "old.backup"))
    start(c, LONG)
    write(c, "t", 1, 2)
    stop(c)
    lose_catalog(c)
    loses_nothing_silently(c, "without a backup")

    lose_catalog(c)
    empty(c, *stores)
    assert await_store(c, *stores)
    for attempt in ("first", "second"):
        loses_nothing_silently(c, f"with empty pack stores, at the {attempt} attempt", "old.backup")
    must(tool(c, "restore", "old.backup", "--accept-loss"))
    start(c)
    expect(0 in (ids(c, "t") or []), f"after --accept-loss the table has {ids(c, 't')}")


main(case)
