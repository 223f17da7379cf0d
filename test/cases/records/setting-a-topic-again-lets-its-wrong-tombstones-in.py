# needs: kafka
"""docs/reference/kafka.md: once a record's key has named another row than its value, the topic refuses all tombstones until an admin states a spelling.
Under `--keys none` such records left no mark. So any later `topic set` without the flag let a customer's tombstone remove another customer's order.

With CONTROL=1 the topic never has `--keys none`."""
import os
import time

from _copies import keyed, produce
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")

    def set_topic(*flags: str) -> None:
        done = c.cli("topic", "set", "orders", "orders", *flags)
        assert done.returncode == 0, done.stderr
        time.sleep(1.5)  # Nodes go by it within a second.

    keyed(c, "orders", "customer:long")
    set_topic(*([] if os.environ.get("CONTROL") else ["--keys", "none"]))
    assert len(produce(c, "orders", ('{"id": 42}', '{"id": 1, "customer": 42}'), ('{"id": 7}', '{"id": 42, "customer": 7}'))) == 2
    set_topic("--evolve")
    produce(c, "orders", ('{"id": 42}', None))
    expect(c.rows("orders", "?where=id.eq.42"), "the tombstone for customer 42 removed order 42 of customer 7")
    set_topic("--keys", "object")
    expect(produce(c, "orders", ('{"id": 42}', None)), "a stated spelling does not let tombstones in again")


main(case)
