# takes: 60
"""docs/second-region.md: a mirror catches up after a stop that outlasts the packs, follows a restore of the first region that gives versions out again,
and copies again what its own store has lost, even if that is everything. A rehearsal leaves it running."""
import time

from _durability_parts import (
    LONG,
    SHORT,
    add_node,
    add_part,
    await_checkpoint,
    await_store,
    empty,
    ids,
    keys,
    lose,
    lose_catalog,
    must,
    restore_anyway,
    start,
    stop,
    tool,
    write,
)
from _regions import (
    add_mirror,
    await_copy_of,
    fail_over,
    listing,
    lose_the_region,
    mirror_once,
)
from harness import Cluster, expect, main, wait_until


def rehearse(c: Cluster, copy: str, n: int, want: list[int]) -> None:
    scratch, catalog = f"{copy}/turntable/rehearsal-{n}".replace("9100", "9105"), add_part(c, f"trial-{n}", "catalog", 9200 + 20 * n)
    done = tool(c, "restore", "--rehearse", copy, catalog=catalog, store=scratch, bare=True)
    expect(done.returncode == 0 and "resend_from" in done.said, f"the rehearsal fails: {done.said}")
    add_node(c, f"trial-node-{n}", 9210 + 20 * n, catalog, scratch)
    assert c.await_ready(f"trial-node-{n}"), c.log(f"trial-node-{n}")
    got = ids(c, "scans", node=f"trial-node-{n}")
    expect(got == want, f"the rehearsal {n} has {got}, and not {want}")
    write(c, "scans", 999, node=f"trial-node-{n}")
    back = tool(c, "mirror", "--once", "--to", copy, catalog=catalog, store=scratch)
    expect(back.returncode == 1, "a rehearsal's cluster writes into the real mirror")
    c.kill(f"trial-node-{n}", f"trial-{n}")


def case() -> None:
    c = Cluster("--nodes 1", epoch_length=SHORT)
    copy = add_part(c, "copy", "store", 9100)
    add_part(c, "scratch", "store", 9105)
    c.create("scans")
    write(c, "scans", 1, 2)
    mirror_once(c, copy)
    write(c, "scans", 3, 4, pad=7_000_000)  # for a file that is streamed
    await_checkpoint(c, "scans")
    assert wait_until(lambda: not any("~1-" in key for key in keys(c, "packs/")), 60)
    stop(c)
    start(c, LONG)
    token = c.new_token("depot", "read")
    write(c, "scans", 5)
    before = set(listing(c, "store"))
    write(c, "scans", 6, 7)
    add_mirror(c, "mirror", copy, "--interval", "200ms")
    await_copy_of(c, time.time())
    rehearse(c, copy, 0, [1, 2, 3, 4, 5, 6, 7])

    # The first region loses its last two writes, and gives their versions to others while the mirror sleeps.
    c.pause("mirror")
    c.kill(*c.nodes)
    for key in set(listing(c, "store")) - before:
        if key.startswith(("packs/", "stamps/")):
            lose(c, key)
    lose_catalog(c)
    must(restore_anyway(c))
    start(c)
    write(c, "scans", 8, 9, 10, 11)
    assert ids(c, "scans") == [1, 2, 3, 4, 5, 8, 9, 10, 11], ids(c, "scans")
    c.resume("mirror")
    await_copy_of(c, time.time())
    rehearse(c, copy, 1, [1, 2, 3, 4, 5, 8, 9, 10, 11])
    expect(c.is_running("mirror"), f"the mirror has ended: {c.log('mirror')[-400:]}")

    empty(c, "copy")
    assert await_store(c, "copy")
    await_copy_of(c, time.time())
    lose(c, "mirror-open", "copy")
    await_copy_of(c, time.time())
    stop(c, "mirror")
    for key in listing(c, "copy"):
        if key.endswith((".bundle", ".parquet", ".tokens")):
            lose(c, key, "copy")
    mirror_once(c, copy)
    lose_the_region(c)
    fail_over(c, copy)
    expect(ids(c, "scans", token=token) == [1, 2, 3, 4, 5, 8, 9, 10, 11], f"the promoted table has {ids(c, 'scans', token=token)}")


main(case)
