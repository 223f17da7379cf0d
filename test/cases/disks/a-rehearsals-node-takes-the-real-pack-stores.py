"""P1 and P84: an acknowledged write is never lost. A rehearsal is restored on copies of all stores, as documented. Its node gets the new --catalog and --store,
but still has the real --pack-stores. It must refuse them, or leave their packs alone. With the argument `control` it gets the copies."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2 --pack-stores 3", epoch_length="3s")
    stores = c.names("pack-store")
    c.create("t")
    write(c, "t", 0)
    assert wait_until(lambda: all(keys(c, "main-store/", name) for name in stores), 30)
    must(tool(c, "backup", "b"))
    copy, spare = add_copy(c, "copy", 6000), add_part(c, "spare", "catalog", 7950)
    copies = ",".join(add_copy(c, f"copy-{i}", 6001 + i, of=name) for i, name in enumerate(stores))
    must(restore_anyway(c, "b", "--pack-stores", copies, catalog=spare, store=copy))
    add_node(c, "trial", 7450, spare, copy, copies if "control" in sys.argv else ",".join(map(c.url, stores)))
    if wait_until(lambda: "give the copies as --pack-stores" in c.log("trial"), 10):
        expect("control" not in sys.argv, c.log("trial"))
        return
    acknowledged = [0]
    for n in range(1, 150):
        if c.append("t", [{"id": n}]).status == 200:
            acknowledged.append(n)
        time.sleep(0.4)
        if n % 3 == 0 and "packs/" in tool(c, "verify").said:  # The nodes have copies in memory, until they restart.
            break
    c.kill("trial", *c.nodes)
    start(c, ready=False)
    if not c.await_ready(seconds=20) or ids(c, "t") is None:
        c.kill(*c.nodes)
        must(restore_anyway(c, "--overwrite", "--take-pack-stores"))
        start(c)
    lost = set(acknowledged) - set(ids(c, "t") or [])
    expect(not lost, f"{len(lost)} of {len(acknowledged)} acknowledged writes are lost")


main(case)
