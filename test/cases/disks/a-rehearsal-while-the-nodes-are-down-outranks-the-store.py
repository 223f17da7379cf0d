"""P1 and P88: a restore keeps every acknowledged write. The catalog is lost, and the operator first rehearses on a copy of the store, as advised.
The real store has not gone on meanwhile, since no node can run. The real restore then overwrites the rehearsal's catalog, as its refusal advises.
It must keep the store's own history, or be refused. Arguments: delete (default), drop, idle; then `control` for an empty catalog."""
from _durability_parts import *
from harness import *

mode = (sys.argv + ["delete"])[1]


def case():
    c = Cluster("--nodes 2", epoch_length="1s" if mode == "idle" else LONG)
    c.create("t")
    write(c, "t", 0)
    must(tool(c, "backup", "b"))
    write(c, "t", *range(1, 21))
    c.kill(*c.nodes)
    lose_catalog(c)
    copy = add_copy(c, "copy", 6000)
    time.sleep(4)
    must(restore_anyway(c, "b", store=copy))
    add_node(c, "trial", 7450, ",".join(c.info["catalog"]["endpoints"]), copy)
    assert c.await_ready("trial"), c.log("trial")
    if mode == "idle":
        assert wait_until(lambda: c.versions("t", node="trial")[-1]["kind"] == "checkpoint", 90)
    else:
        c.call("DELETE", "/v1/tables/t" + "/rows?where=id.lt.10" * (mode == "delete"), node="trial").ok()
    stop(c, "trial")
    if "control" in sys.argv:
        lose_catalog(c)
    if (done := restore_anyway(c, "b", "--overwrite")).returncode:
        lose_catalog(c)
        done = must(restore_anyway(c, "b"))
    start(c)
    expect(ids(c, "t") == list(range(21)), f"of 21 acknowledged rows the table has {ids(c, 't')}, and restore said: {done.said}")


main(case)
