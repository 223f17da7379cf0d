# takes: 40
"""docs/operating.md: what earlier releases have stored opens whole. That includes a mirror's copy, which this release promotes as it is, or goes on with."""
import time

import harness
from _durability_parts import add_copy, add_part, await_checkpoint, ids, stop, write
from _known_builds import THIS, build
from _regions import (
    add_mirror,
    await_copy_of,
    lose_the_region,
    mirror_once,
    move_nodes,
    promote,
    verify,
)
from harness import Cluster, expect, main


def case() -> None:
    old = build("57518ada")
    c = Cluster("--nodes 1", epoch_length="2s")
    harness.BINARY = THIS
    copy = add_part(c, "copy", "store", 9100)
    c.create("scans")
    token = c.new_token("depot", "read")
    write(c, "scans", 1)
    await_checkpoint(c, "scans")
    add_mirror(c, "mirror", copy, "--interval", "200ms", binary=old)
    write(c, "scans", 2)
    await_copy_of(c, time.time())
    stop(c, "mirror")
    as_it_was = add_copy(c, "as-it-was", 9105, of="copy")
    write(c, "scans", 3)
    mirror_once(c, copy)
    lose_the_region(c)

    c.parts[c.nodes[0]]["argv"][0] = THIS
    for n, (store, want) in enumerate([(as_it_was, [1, 2]), (copy, [1, 2, 3])]):
        promote(c, store, name=f"spare-{n}", port=9110 + 10 * n)
        move_nodes(c, store, catalog=f"spare-{n}")
        expect(ids(c, "scans", token=token) == want, f"the promoted table has {ids(c, 'scans', token=token)}, and not {want}")
        verify(c, store, f"spare-{n}")
        stop(c)


main(case)
