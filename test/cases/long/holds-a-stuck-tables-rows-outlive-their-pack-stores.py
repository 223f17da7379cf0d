"""Promise 1. On three nodes with pack stores, a table is stuck until the packs that it shares with another have gone.
Its rows must be read from the copies, also while one pack store is empty and another is dead, and after a restore from before them. Short epochs only compress time."""
import concurrent.futures
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 3", erase_within="1h")
    c.create("t"), c.create("other")
    stop(c)
    names = [f"zone-{i}" for i in range(3)]
    zones = [add_part(c, name, "store", 6000 + i) for i, name in enumerate(names)]
    must(tool(c, "pack-stores", "move", *zones))
    must(tool(c, "backup", "early"))
    set_flag(c, "--pack-stores", ",".join(zones))
    start(c)
    packs = lambda: [(name, key) for name in names for key in keys(c, "packs/", name)]
    first = write(c, "t", 0)["version"]
    lost = {(name, key): get(c, key, name) for name, key in packs()}
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda i: write(c, ["other", "t"][i % 2], i, pad=100), range(96)))
    later, query = list(range(1, 96, 2)), f"?after={first}"
    stop(c)
    for name, key in lost:
        lose(c, key, name)
    for name in c.nodes:
        c.parts[name]["env"].append("TURNTABLE_ERASE_WITHIN=48s")
    start(c, "400ms")
    assert wait_until(lambda: not packs(), 90), packs()
    stop(c)
    start(c)
    expect(sorted(ids(c, "t", query) or []) == later, f"a read from the copies gets {c.call('GET', '/v1/tables/t/rows' + query).text[:400]}")

    empty(c, names[0])
    assert await_store(c, names[0])
    c.kill(*c.nodes)
    start(c)
    c.kill(names[1])
    expect(wait_until(lambda: sorted(ids(c, "t", query) or []) == later, 15), "the copies are not read while a pack store is dead")
    c.start(names[1])
    assert await_store(c, names[1])
    stop(c)

    for (_, key), body in lost.items():
        for name in names:
            put(c, key, body, name)
    lose_catalog(c)
    restored = tool(c, "restore", "early")
    expect(restored.returncode == 0, f"the restore misses something: {restored.stderr}")
    expect(tool(c, "verify", "t").returncode == 0, "verify finds damage")
    start(c)
    expect(wait_until(lambda: not keys(c, "salvage/"), 90), "the copies stay")
    expect(sorted(ids(c, "t") or []) == [0, *later], f"at last, the table has {ids(c, 't')}")
    expect(sorted(ids(c, "other") or []) == list(range(0, 96, 2)), f"the other table has {ids(c, 'other')}")


main(case)
