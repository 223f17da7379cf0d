"""P1 and P88: a restore keeps every acknowledged write. The operator rehearses on a copy of the store, as documented, with a spare catalog and
a node that takes no write. Later the real catalog is lost, and a fresh backup is restored into the spare one with --overwrite.
That may be refused at first, but must not take the table back to the time of the rehearsal."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2", epoch_length="1s")
    c.create("t")
    write(c, "t", 0)
    must(tool(c, "backup", "b"))
    copy, spare = add_copy(c, "copy", 6000), add_part(c, "spare", "catalog", 7950)
    must(restore_anyway(c, "b", catalog=spare, store=copy))
    add_node(c, "trial", 7450, spare, copy)
    assert c.await_ready("trial") and wait_until(lambda: c.versions("t", node="trial")[-1]["kind"] == "checkpoint", 30)
    await_checkpoint(c, "t")
    stop(c, "trial", "copy")

    write(c, "t", *range(1, 21))
    await_checkpoint(c, "t")
    assert wait_until(lambda: not keys(c, "packs/"), 60)
    must(tool(c, "backup", "b"))
    c.kill(*c.nodes, *c.names("catalog"))
    done = must(restore_anyway(c, "b", "--overwrite", catalog=spare))
    set_flag(c, "--catalog", spare)
    start(c)
    expect(ids(c, "t") == list(range(21)), f"of 21 acknowledged rows the table has {ids(c, 't')}, and restore said: {done.said}")


main(case)
