"""P1 and P84: an acknowledged write is never lost. The cluster has pack stores, and the operator rehearses a restore on a copy of the main store.
The rehearsal must not get the real pack stores, where its node would collect the running cluster's packs as garbage. With copies of
them it must work, and so must a restore on the copy with the real ones, once the operator says that it takes the main store's place."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2 --pack-stores 3")
    stores = c.names("pack-store")
    c.create("t")
    write(c, "t", 0)
    wait_until(lambda: all(keys(c, "main-store/", name) for name in stores), 10)
    must(tool(c, "backup", "b"))
    copy, spare = add_copy(c, "copy", 6000), add_part(c, "spare", "catalog", 7950)
    for flags in [], ["--pack-stores", ",".join(map(c.url, stores))]:
        done = restore_anyway(c, "b", *flags, catalog=spare, store=copy)
        expect(done.returncode and "copy the pack stores too" in done.said, f"the rehearsal has got the running cluster's pack stores: {done.said}")

    copies = ",".join(add_copy(c, f"copy-{i}", 6001 + i, of=name) for i, name in enumerate(stores))
    must(restore_anyway(c, "b", "--pack-stores", copies, catalog=spare, store=copy))
    add_node(c, "trial", 7450, spare, copy, copies)
    assert c.await_ready("trial"), c.log("trial")
    write(c, "t", 100, node="trial")
    write(c, "t", 1, 2)
    expect(ids(c, "t", node="trial") == [0, 100], f"the rehearsal has {ids(c, 't', node='trial')}")
    stop(c, "trial", *c.nodes)
    start(c)
    expect(ids(c, "t") == [0, 1, 2], f"after the rehearsal the table has {ids(c, 't')}")

    stop(c)
    set_flag(c, "--store", heir := add_copy(c, "heir", 6010))
    c.kill("store")
    lose_catalog(c)
    must(restore_anyway(c, "b", "--take-pack-stores", store=heir))
    start(c)
    expect(ids(c, "t") == [0, 1, 2], f"on the copy the table has {ids(c, 't')}")


main(case)
