"""docs/reference/mirror.md: if the catalog is older than the store, the mirror copies nothing.

The nodes die, and the catalog comes back without its last swap. A mirror has slept through that, and the catalog has all that the copy has."""
import time

from _durability_parts import add_part, copy_disk, swap_disk, write
from _regions import add_mirror, await_copy_of, head, seconds
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    c.create("scans")
    write(c, "scans", 1)
    add_mirror(c, "mirror", copy, "--interval", "500ms")
    await_copy_of(c, time.time())
    c.pause("mirror")
    write(c, "scans", 2)
    time.sleep(1)
    copy_disk(c, "catalog-1", "snapshot")
    write(c, "scans", 3, 4)
    written = time.time()
    c.kill(*c.nodes)
    swap_disk(c, "catalog-1", "lost", "snapshot")
    assert wait_until(lambda: c.log("catalog-1").count("is serving") > 1, 30)
    c.resume("mirror")
    claims = wait_until(lambda: seconds(head(c)["whole_before"]) > written, 15)
    expect(not claims, f"the head claims writes that the catalog has forgotten: {head(c)}")
    expect("falling behind" in c.log("mirror"), "the mirror does not say why it copies nothing")


main(case)
