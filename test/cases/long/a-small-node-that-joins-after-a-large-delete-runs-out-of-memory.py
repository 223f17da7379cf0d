# needs: readers
# takes: 700
# seconds: 1500
"""docs/guarantees.md: "No input crashes a node". `--memory` is "how much the node may use". A node of 16 GiB deletes every other row of nine billion,
while the only other node, which has 1 GiB, is stopped. That one then joins, and a read of one row takes it over its memory. With CONTROL=1 it stays a member,
and the delete is refused."""
import os

from _durability_parts import set_flag, stop
from _hostile_parts import MemoryLimit
from _known_billions import fill
from _removal_common import delete
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 2")
    stop(c)
    set_flag(c, "--memory", "16GiB", ["node-1"])
    members = c.nodes if os.environ.get("CONTROL") else ["node-1"]
    c.start(*members)
    assert c.await_ready(*members)
    limit = MemoryLimit(c, "node-2")
    fill(c, "t", 9000)
    print(delete(c, "t", "odd.eq.true", timeout=1200).text, c.peak_mib("node-1"), "MiB")
    if "node-2" not in members:
        c.start("node-2")
    if not c.await_ready("node-2") and not limit.killed:
        return "the small node does not join"
    for _ in range(3):
        print(c.call("GET", "/v1/tables/t/rows?limit=1", node="node-2", timeout=100).text, limit.peaks)
    limit.expect_alive("a read of one row")
    expect(limit.peaks["node-2"] <= 1024, f"the node of 1 GiB took {limit.peaks['node-2']} MiB for a read of one row")


main(case)
