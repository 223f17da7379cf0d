# takes: 50
"""A restore never exits 0 with acknowledged rows missing. All stores are copied, nodes go on for 15 s, and then the catalog is lost.
Told when that was, a restore must refuse the snapshot of the main store and those of two pack stores, and take the real stores although they have restarted."""
import datetime
import json
import time

from _durability_parts import (
    await_store,
    copy_disk,
    ids,
    keys,
    lose_catalog,
    start,
    swap_disk,
    tool,
    write,
)
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 2 --pack-stores 3")
    zones = c.names("pack-store")
    c.create("t")
    write(c, "t", 0)
    assert wait_until(lambda: keys(c, "pack-moves/") and all(keys(c, "main-store/", name) for name in zones), 20)
    for name in ["store", *zones]:
        copy_disk(c, name, f"old-{name}")
    write(c, "t", *range(1, 10))
    time.sleep(15)  # An idle cluster must date its stores too.
    assert tool(c, "backup", "b").returncode == 0
    failed_at = datetime.datetime.now(datetime.timezone.utc).isoformat()
    c.kill(*c.nodes)
    lose_catalog(c)

    for old, words in [(["store"], "the main store"), (zones[:2], "the pack stores")]:
        for name in old:
            swap_disk(c, name, f"real-{name}", f"old-{name}")
        assert await_store(c, *old)
        done = tool(c, "restore", "--failed-at", failed_at)
        named = [line for line in done.said.splitlines() if "before --failed-at" in line]
        expect(done.returncode and len(named) == 1 and words in named[0], f"the age of {words} is not named: {done.said}")
        for name in old:
            swap_disk(c, name, f"old-{name}", f"real-{name}")
        assert await_store(c, *old)

    swap_disk(c, zones[2], "unused", f"old-{zones[2]}")  # The other two have every pack.
    assert await_store(c, zones[2])
    expect("with --failed-at" in tool(c, "restore", "b").said, "stores that have restarted are trusted without a time")
    done = tool(c, "restore", "b", "--json", "--failed-at", failed_at)
    expect(done.returncode == 0 and len(json.loads(done.stdout)["evidence"]) == 2, f"the real stores are refused: {done.said}")
    start(c)
    expect(ids(c, "t") == list(range(10)), f"the table has {ids(c, 't')}")


main(case)
