# takes: 40
"""docs/reference/storage.md: a damaged write's "bytes are then kept", and docs/recovery.md: whatever a restore leaves out "is first copied".
One bit of a pack rots on the bundled store's disk, which then withholds the whole block. The copy that outlives the pack had none of it."""
from _durability_parts import get, keys, must, rot, start, stop, tool
from harness import Cluster, expect, main, wait_until

ROWS = 50


def case() -> None:
    c = Cluster("--nodes 1", erase_within="1h")

    def write_and_rot(table: str) -> set[str]:
        earlier = set(keys(c, "packs/"))
        c.create(table)
        c.append(table, [{"id": n, "val": f"{n} of {table}"} for n in range(ROWS)]).ok()
        stop(c)
        start(c)  # after which no replay needs the pack
        packs = {key for key in keys(c, "packs/") if key not in earlier and f" of {table}".encode() in get(c, key)}
        stop(c)
        for key in packs:
            rot(c, key)
        return packs

    def kept(prefix: str, table: str) -> int:
        return sum(get(c, key).count(f" of {table}".encode()) for key in keys(c, prefix))

    write_and_rot("restored")
    must(tool(c, "restore", "--overwrite", "--accept-loss"))
    expect((n := kept("set-aside/", "restored")) >= ROWS - 1, f"the restore has set aside {n} of {ROWS} values")

    start(c)
    packs = write_and_rot("stuck")
    c.parts["node-1"]["env"].append("TURNTABLE_ERASE_WITHIN=30s")
    start(c, "200ms")
    assert wait_until(lambda: not packs & set(keys(c, "packs/")), 120, 1)
    expect((n := kept("salvage/", "stuck")) >= ROWS - 1, f"the pack is deleted, and its copy has {n} of {ROWS} values")


main(case)
