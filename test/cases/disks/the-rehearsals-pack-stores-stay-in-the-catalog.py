"""P1 and P88: a restore keeps every acknowledged write. The catalog is lost, and the operator first tries the restore on copies of all stores, as advised.
No node uses the result. The real restore overwrites it, and must not keep the copies' addresses, where the next restore would find no version log.
With the argument `control` the real restore gets an empty catalog."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2 --pack-stores 3")
    c.create("t")
    write(c, "t", 0)
    assert wait_until(lambda: all(keys(c, "main-store/", name) for name in c.names("pack-store")), 30)
    must(tool(c, "backup", "b"))
    stop(c)
    lose_catalog(c)
    copies = ",".join(add_copy(c, f"copy-{i}", 6001 + i, of=name) for i, name in enumerate(c.names("pack-store")))
    must(restore_anyway(c, "b", "--pack-stores", copies, store=add_copy(c, "copy", 6000)))
    if "control" in sys.argv:
        lose_catalog(c)
    if (done := restore_anyway(c, "b", "--overwrite")).returncode:
        expect("Give --pack-stores" in done.said, done.said)
        must(restore_anyway(c, "b", "--overwrite", "--pack-stores", ",".join(map(c.url, c.names("pack-store")))))
    start(c)
    must(tool(c, "backup", "b"))
    write(c, "t", *range(1, 21))
    tool(c, "pack-stores")
    c.kill(*c.nodes)
    lose_catalog(c)
    done = must(restore_anyway(c, "b"))
    start(c)
    expect(ids(c, "t") == list(range(21)), f"of 21 acknowledged rows the table has {ids(c, 't')}, and restore said: {done.said}")


main(case)
