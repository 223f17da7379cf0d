"""docs/recovery.md: nodes either mend an old catalog by themselves, or say `the catalog is older than it has been`, "do nothing further",
and take the right catalog when it is put back. The catalog comes back from a snapshot that lacks only heartbeats. Node-1 has seen those, refuses
everything until it is restarted, and asks for the right catalog. Node-2 has not, and goes on. The operator does as node-1 says, and the cluster is
down until a restore. With CONTROL=1 node-2 stays down, and the advice works."""
import os
import shutil
import time

from _durability_parts import copy_disk, ids, keys, must, stop, swap_disk, tool, write
from harness import Cluster, expect, main, wait_until

ADVICE = "refusing all reads and writes until this node is restarted; put the right catalog back"


def case():
    c = Cluster("--nodes 2")
    c.create("t")
    write(c, "t", 1)
    stop(c, "node-2")
    time.sleep(4)

    def snapshot_between_markers():
        shutil.rmtree(c.directory / "snapshot", ignore_errors=True)
        c.resume("catalog-1")
        markers = keys(c, "rollback-markers/")
        assert wait_until(lambda: keys(c, "rollback-markers/") != markers, 10, 0.02)
        time.sleep(0.1)
        markers = keys(c, "rollback-markers/")
        copy_disk(c, "catalog-1", "snapshot")
        time.sleep(1.1)
        c.pause("catalog-1")
        time.sleep(0.2)
        return keys(c, "rollback-markers/") == markers
    assert wait_until(snapshot_between_markers, 60)
    c.cut(["node-1"], ["store"])  # Its last marker would stop node-2. Among running nodes, that marker can simply come too late.
    swap_disk(c, "catalog-1", "right", "snapshot")
    if not wait_until(lambda: ADVICE in c.log("node-1"), 15):
        return
    told = [1]
    if not os.environ.get("CONTROL"):
        c.start("node-2")
        if wait_until(lambda: c.append("t", [{"id": 2}], key="two", node=1).status == 200, 20):
            told.append(2)
    c.kill(*c.nodes)
    c.heal()
    swap_disk(c, "catalog-1", "wrong", "right")
    c.start("node-1")
    assert wait_until(lambda: not c.is_running("node-1") or c.await_ready("node-1", seconds=0), 30)
    refusal = "" if c.is_running("node-1") else c.log("node-1").splitlines()[-1]
    if refusal:
        must(tool(c, "backup", "old.backup"))
        must(tool(c, "restore", "old.backup", "--overwrite"))
        c.start("node-1")
        assert c.await_ready("node-1")
    expect(ids(c, "t") == told, f"of the acknowledged ids {told}, the table has {ids(c, 't')}")
    expect(not refusal, f"node-1 asked for the right catalog while node-2 went on with the snapshot, and the right one is refused: {refusal}")


main(case)
