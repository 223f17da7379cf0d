# takes: 40
"""docs/reference/mirror.md: a mirror reads its copy back, and copies again what is damaged. Otherwise that would show only once the original is gone.

One byte changes in each object that the copy has of a table. Before that, the originals of another table rot, and must not replace their sound copies."""
import time

from _durability_parts import (
    SHORT,
    add_part,
    await_checkpoint,
    get,
    ids,
    keys,
    put,
    write,
)
from _regions import (
    add_mirror,
    await_copy_of,
    contents,
    fail_over,
    lose_the_region,
    mirror_once,
)
from harness import Cluster, expect, main, wait_until


def rot(c: Cluster, key: str, part: str) -> None:
    body = bytearray(get(c, key, part))
    body[len(body) // 2] ^= 1
    put(c, key, bytes(body), part)


def needed(c: Cluster, table_id: int) -> dict[str, bytes]:
    return {key: body for key, body in contents(c, "copy", f"tables/{table_id}/").items() if body}


def case() -> None:
    c = Cluster("--nodes 1", epoch_length=SHORT)
    copy = add_part(c, "copy", "store", 9100)
    token = c.new_token("depot", "read")
    for table in "rots_here", "rots_there":
        c.create(table)
        write(c, table, 1, pad=10_000_000 if table == "rots_there" else 0)
        await_checkpoint(c, table)
    c.kill(*c.nodes)
    mirror_once(c, copy)
    sound = needed(c, 1) | needed(c, 2)
    for key in needed(c, 1):
        if "/manifests/" not in key:
            rot(c, key, "store")

    add_mirror(c, "mirror", copy)
    await_copy_of(c, time.time())
    (tokens,) = (key for key in keys(c, "mirror-cuts/", "copy") if key.endswith(".tokens"))
    for key in [*needed(c, 2), tokens]:
        rot(c, key, "copy")
    mended = wait_until(lambda: needed(c, 1) | needed(c, 2) == sound and tokens not in keys(c, "mirror-cuts/", "copy"), 60, 1)
    expect(mended, f"the copy keeps {[key for key, body in (needed(c, 1) | needed(c, 2)).items() if body != sound.get(key)]}: {c.log('mirror')[-900:]}")
    await_copy_of(c, time.time())
    c.kill("mirror")
    lose_the_region(c)
    fail_over(c, copy)
    got = [ids(c, table, token=token) for table in ("rots_here", "rots_there")]
    expect(got == [[1], [1]], f"the promoted tables have {got}")


main(case)
