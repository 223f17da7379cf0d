"""docs/reference/stores.md: if one pack store "has damaged a pack", there is nothing to do. `pack-stores replace` is refused unless "the two stores that stay
... have every needed pack between them", and then says to destroy the old store's data. Promise 1: an acknowledged write survives.

A pack of over 128 KiB is in two stores, as usual. A bit flips on the disk of one of them. Reads and `verify` are right. The other store is replaced.
The command only lists the stores that stay, so it succeeds, and the write has no sound copy left. CONTROL=1 flips no bit."""
import os
import time

from _durability_parts import (
    add_part,
    get,
    ids,
    keys,
    must,
    rot,
    set_flag,
    start,
    stop,
    tool,
    write,
)
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1 --pack-stores 3", put_budget=120)
    c.create("t")
    stores = [name for name in c.parts if name.startswith("pack")]
    holders = lambda key: [name for name in stores if key in keys(c, "packs/", name)]
    for count in range(1, 20):
        write(c, "t", count, pad=400_000)
        time.sleep(0.5)
        pack = max(key for name in stores for key in keys(c, "packs/", name) if len(get(c, key, name)) > 128 << 10)
        if len(holders(pack)) == 2:
            break
    damaged, old = holders(pack)
    if not os.environ.get("CONTROL"):
        rot(c, pack, damaged)
    must(tool(c, "verify"))
    new = add_part(c, "new", "store", 9000)
    if tool(c, "pack-stores", "replace", c.parts[old]["url"], new).returncode:
        return "the replacement is refused"
    time.sleep(10)
    c.kill(old)
    set_flag(c, "--pack-stores", ",".join(new if name == old else c.parts[name]["url"] for name in stores))
    stop(c), start(c)
    expect(wait_until(lambda: ids(c, "t", "?columns=id") == list(range(1, count + 1)), 5), f"the table can't be read: {tool(c, 'verify').said[:500]}")


main(case)
