# fails: after a rehearsal the nodes refuse their real catalog
"""A restore into a spare catalog, beside stopped nodes, is taken for a move to that catalog. Nothing is lost: see holds-a-rehearsal-beside-stopped-nodes-is-mended."""
from _durability_parts import add_part, start, stop, tool, write
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1)
    stop(c)
    tool(c, "restore", catalog=add_part(c, "spare", "catalog", 7950))
    start(c, ready=False)
    assert wait_until(lambda: not c.is_running("node-1") or c.await_ready(seconds=0), 60)
    expect(c.is_running("node-1"), "after a rehearsal the nodes refuse their real catalog")


main(case)
