"""A partition starts after the last of its own expired records that came before all that it has left (docs/reference/kafka.md).

A delete of the record that held the start down raises it. A node that had worked the start out before went on giving the old one for 10 s,
so a client that asked two nodes saw it fall."""
import datetime

from _record_ledger_wire import Wire
from harness import Cluster, expect, main, wait_until


def case():
    cluster, now = Cluster("--nodes 2"), datetime.datetime.now(datetime.timezone.utc)
    cluster.create("scans", id="long", at="timestamptz")
    cluster.append("scans", [{"id": id, "at": (now - datetime.timedelta(days=10 * (id > 0))).isoformat()} for id in range(20)]).ok()
    cluster.call("PATCH", "/v1/tables/scans", {"retention": {"column": "at", "keep": "7d"}}).ok()
    assert wait_until(lambda: len(cluster.rows("scans")) == 1, 60)
    first, second = (Wire(cluster, node, name="starts", timeout=20) for node in cluster.nodes)

    def starts(wire):
        assert wait_until(lambda: not any(code for code, _, _ in wire.offsets("scans", -2, range(16)).values()), 30)
        return {partition: start for partition, (_, _, start) in wire.offsets("scans", -2, range(16)).items() if start}
    assert not starts(first)
    cluster.call("DELETE", "/v1/tables/scans/rows?where=id.eq.0").ok()
    earlier = starts(second)
    assert earlier
    expect((later := starts(first)) == earlier, f"one node has given the starts {earlier}, and another after that {later}")


main(case)
