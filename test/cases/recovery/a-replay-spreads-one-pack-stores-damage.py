# takes: 60
"""docs/reference/stores.md: if one pack store "has damaged a pack", clients see "nothing". docs/recovery.md: "If the catalog lacks only the last appends,
the nodes get those back from the store by themselves."

All nodes crash, and a stock etcd comes back from a snapshot of a moment before. One of three pack stores has wrong bytes in its packs and does not notice.
The replay stores those copies over the sound ones, so acknowledged writes are lost. CONTROL=1 damages nothing."""
import time

from _durability_parts import (
    add_part,
    copy_disk,
    ids,
    must,
    set_flag,
    start,
    stop,
    tool,
    write,
)
from _operator_parts import MARK, damage_first, spoilt
from _stock_etcd import Etcd
from harness import Cluster, expect, main

WRITES, STORES = 15, ["a", "b", "c"]


def play():
    c = Cluster("--nodes 1", put_budget=120)
    etcd = Etcd(c)
    stop(c)
    urls = [add_part(c, name, "store", 9000 + n) for n, name in enumerate(STORES)]
    must(tool(c, "pack-stores", "move", *urls, catalog=etcd.url))
    set_flag(c, "--pack-stores", ",".join(urls))
    start(c)
    c.create("t")
    for n in -2, -1:
        write(c, "t", n)
        time.sleep(2)
    copy_disk(c, "etcd", "snapshot")
    for n in range(WRITES):
        c.append("t", [{"id": n, "val": MARK}], key=f"key-{n}").ok()
    c.kill(*c.nodes)
    damage_first(c, STORES)
    etcd.restore("snapshot")
    start(c, ready=False)
    if replayed := c.await_ready(seconds=8):
        expect(ids(c, "t") == list(range(-2, WRITES)), f"{len(spoilt(c, STORES))} packs now have no sound copy, and the table can't be read")
    c.down()
    return replayed


def case():
    played = [play() for _ in range(3)]
    assert any(played), "a stamp has always shown the snapshot to be old"


main(case)
