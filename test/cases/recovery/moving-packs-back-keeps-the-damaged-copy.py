"""docs/reference/stores.md: if one pack store "has damaged a pack", clients see "nothing", and there is nothing to do: "Readers and `verify` take another copy."
Promise 1: an acknowledged write survives.

One of three pack stores has wrong bytes in its packs and does not notice, as a store without checksums can. Reads and `verify` are right.
`pack-stores move` then takes the packs back to the main store. It copies the damaged ones, deletes all sound copies, and exits with 0. CONTROL=1 damages nothing."""
import os

from _durability_parts import (
    get,
    ids,
    keys,
    must,
    put,
    set_flag,
    start,
    stop,
    tool,
)
from harness import Cluster, expect, main

MARK = b"Harrowgate"


def case():
    c = Cluster("--nodes 1 --pack-stores 3")
    c.create("t")
    for n in range(20):
        c.append("t", [{"id": n, "val": MARK.decode()}], key=f"key-{n}").ok()
    stop(c)
    first, *others = [name for name in c.parts if name.startswith("pack")]
    for key in keys(c, "packs/", first):
        if not os.environ.get("CONTROL") and all(key in keys(c, "packs/", other) for other in others):
            put(c, key, get(c, key, first).replace(MARK, b"Harrowgatd"), first)
    start(c)
    assert ids(c, "t") == list(range(20))
    must(tool(c, "verify"))
    stop(c)
    if tool(c, "pack-stores", "move").returncode == 0:
        set_flag(c, "--pack-stores", None)
    start(c)
    left = sum(len(keys(c, "packs/", name)) for name in [first, *others])
    expect(ids(c, "t") == list(range(20)), f"after the move the table can't be read, and the pack stores have {left} packs left: {tool(c, 'verify').said[:400]}")


main(case)
