# needs: kafka
"""docs/reference/kafka.md: "A record whose key names another row than its value lands". In the topic default.orders it failed its batch,
though 57518ada took it. With CONTROL=1 the topic is orders."""
import os

from _copies import keyed, produce
from harness import Cluster, expect, main


def case() -> None:
    c, topic = Cluster("--nodes 1"), "orders" if os.environ.get("CONTROL") else "default.orders"
    keyed(c, "orders", "customer:long")
    landed = produce(c, topic, ('{"id": 42}', '{"id": 1, "customer": 42}'), ('{"id": 7}', '{"id": 42, "customer": 7}'))
    expect(len(landed) == 2, f"{len(landed)} of 2 orders that are keyed by their customers have landed")
    produce(c, topic, ('{"id": 42}', None))
    expect(c.rows("orders", "?where=id.eq.42"), "the tombstone for customer 42 removed order 42 of customer 7")


main(case)
