"""docs/kafka.md: a producer is not told of its rejects, so a metric must be. The node that took the write is killed, and its counter with it."""
import re
from harness import Cluster, expect, main, wait_until


def case():
    cluster = Cluster(epoch_length="500ms")
    cluster.create("scans")
    cluster.call("POST", "/v1/tables/scans/rows?bad_rows=divert", [{"id": 1}, {"id": "x"}]).ok()
    cluster.kill(cluster.nodes[0])

    def counts():
        pages = "".join(cluster.call("GET", "/metrics", node=node).text for node in (1, 2))
        return re.findall(r"^turntable_reject(?:s_received|ed_rows_total) (\d+)$", pages, re.MULTILINE)

    expect(wait_until(lambda: "1" in counts(), 60, 0.5), f"one row is a reject, and the metrics say {counts()}")


main(case)
