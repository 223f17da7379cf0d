"""P1 and P87: replacing a pack store loses no pack, or is refused. The operator fills the new store with a copy of the old one.
`replace` says that running nodes now use it, but they stay with the old one, whose data the operator is told to destroy."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2 --pack-stores 3", epoch_length="1s")
    c.create("t")
    retired, stores = c.names("pack-store")[:2], list(map(c.url, c.names("pack-store")))
    for i, old in enumerate(retired):
        copy_disk(c, old, f"copy-{i}")
        stores[i] = add_part(c, f"copy-{i}", "store", 9000 + i)
        if (replaced := tool(c, "pack-stores", "replace", c.url(old), stores[i])).returncode:
            assert "empty store" in replaced.said, replaced.said
            return "the replacement is refused"
        assert wait_until(lambda: tool(c, "pack-stores").said.count(": ok") == 3, 60, 1)
    write(c, "t", *range(20))
    c.kill(*retired)
    stop(c)
    set_flag(c, "--pack-stores", ",".join(stores))
    start(c)
    expect(ids(c, "t") == list(range(20)), f"20 writes were acknowledged after both replacements, and a read gets {ids(c, 't')}")


main(case)
