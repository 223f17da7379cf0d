# needs: kafka
"""docs/kafka.md: a keyed table with both Kafka records and other rows refuses consumers. A fetch's answer has no room for the reason, so the status must have it."""
import json

from _copies import Consumer, keyed, produce
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "parcels")
    assert produce(c, "parcels", ("1", json.dumps({"id": 1})))
    c.append("parcels", [{"id": 2}]).ok()
    assert Consumer(c, "parcels").to_the_end().error.name() == "POLICY_VIOLATION"
    expect(wait_until(lambda: "by-offset" in c.call("GET", "/v1/status").ok().text, 15), "the status does not say why the consumer is refused, or what to do")


main(case)
