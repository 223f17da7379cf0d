"""docs/reference/nodes.md: after a restart of the whole cluster a write waits for its node, since a 503 would keep its client away for a
second, and no other node is any better. The store is slow, so that a start takes a while."""
from harness import *


def write_while_starting(cluster):
    """Returns how long each attempt took that began before the node was ready, and whether the last was acknowledged."""
    waits, began = [], time.monotonic()
    while cluster.call("GET", "/readyz").status != 200:
        assert time.monotonic() - began < 90, "the node did not start"
        sent = time.monotonic()
        status = cluster.append("t", [{"id": 1}], key="a").status
        waits.append(time.monotonic() - sent)
        if status == 200:
            return waits, True
        time.sleep(0.05)
    return waits, False


def case():
    cluster = Cluster("--store-latency 200ms")
    cluster.create("t")
    cluster.append("t", [{"id": 0}]).ok()
    everything = list(cluster.parts)
    cluster.kill(*everything), cluster.start(*everything)
    waits, acknowledged = write_while_starting(cluster)
    in_time(acknowledged or max(waits) < 2.9, "the start took longer than a write may wait")
    expect(acknowledged, f"all of {len(waits)} writes were refused, after {max(waits):.2f} s at most")
    assert cluster.await_ready(), "the nodes did not start"
    cluster.append("t", [{"id": 1}], key="a").ok()
    ids = sorted(row["id"] for row in cluster.rows("t", node=1))
    expect(ids == [0, 1], f"the table has {ids}")


main(case)
