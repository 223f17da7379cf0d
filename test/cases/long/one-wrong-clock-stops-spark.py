# needs: readers
# seconds: 900
"""docs/guarantees.md: retention is the one thing that depends on clocks. The clock of the node that holds a table's turn is ten minutes fast.
Spark must still be able to insert. That node runs a build whose time.Now jumps, which takes minutes to compile the first time."""
from harness import *
from _engines_common import *
from _errands_run import SKEW
from _wrong_clock import build_with_wrong_clock, clock_jumps


def case():
    binary, cluster = build_with_wrong_clock(), Cluster("--nodes 1")
    cluster.kill(node := cluster.nodes[0])
    cluster.parts[node]["argv"][0] = binary
    cluster.parts[node]["env"] += clock_jumps(by=SKEW, after=3)
    cluster.start(node)
    time.sleep(5)
    assert cluster.await_ready()
    cluster.create("scans", id="long")
    cluster.append("scans", [{"id": 1}]).ok()
    error = attempt(lambda: spark(cluster).sql("INSERT INTO tt.default.scans VALUES (2)"))
    expect(not error, f"the INSERT failed with {error}")


main(case)
