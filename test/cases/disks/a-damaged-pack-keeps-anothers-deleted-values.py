# takes: 40
"""docs/tables.md: within --erase-within, deleted values are in no object. Packs rot on the store's disk, so a table that needs them gets no checkpoint.
They also hold rows of another table, which has had its checkpoint and deletes them. Short epochs only compress time."""
import concurrent.futures

from _durability_parts import await_checkpoint, get, keys, lose, rot, start, stop, write
from harness import Cluster, expect, main, wait_until

SECRET, NEEDED = "a value that must be erased", "what the stuck table needs"


def case():
    c = Cluster("--nodes 1", erase_within="1h")
    c.create("stuck"), c.create("people")
    write(c, "stuck", 0)
    first = keys(c, "packs/")
    for _ in range(10):  # On a quick store, few writes share a pack.
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda i: c.append(["stuck", "people"][i % 2], [{"id": i, "val": [NEEDED, SECRET][i % 2]}]).ok(), range(64)))
        if shared := {key for key in keys(c, "packs/") if all(text.encode() in get(c, key) for text in (SECRET, NEEDED))}:
            break
    assert shared
    stop(c)
    for key in first:
        lose(c, key)  # That keeps the table from its checkpoint until the other has had one.
    c.parts[c.nodes[0]]["env"].append("TURNTABLE_ERASE_WITHIN=40s")
    start(c, "200ms")
    await_checkpoint(c, "people")
    for key in shared:
        rot(c, key)
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/people/rows?where=id.ge.0").status == 200, 30)
    expect(wait_until(lambda: not shared & set(keys(c, "packs/")), 40, 1), "after --erase-within, damaged packs still have the deleted value")
    expect(not any(SECRET.encode() in get(c, key) for key in keys(c, "salvage/")), "the deleted value has been copied")


main(case)
