# needs: kafka
"""P6 and C2. "DeleteRecords makes a partition start at that offset", and any node gives the same answers. In a topic with the policy compact,delete, a
DeleteRecords whose records have all been replaced takes no row, and only moves the start. If a checkpoint comes before another node hears of it,
that node goes on with the start that it has cached, for up to 10 s. It reports the old start, and serves the records below the new one.

With CONTROL=1 one of those records has not been replaced."""
import os
import time

from _copies import produce
from _kafka_clients import settings
from _kafka_wire import Wire
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from harness import Cluster, expect, in_time, main, wait_until


def case() -> None:
    c = Cluster("--nodes 3", epoch_length="250ms")
    admin, wires = AdminClient(settings(c)), [Wire(c, node) for node in range(3)]
    admin.create_topics([NewTopic("state", 1, config={"cleanup.policy": "compact,delete"})])["state"].result(30)
    table = c.call("GET", "/v1/topics/state").ok().json()["table"]

    def delete_records(offset: int) -> None:
        (done,) = admin.delete_records([TopicPartition("state", 0, offset)]).values()
        assert done.result(30).low_watermark == offset

    assert produce(c, "state", ("old", "1"))
    delete_records(1)
    assert len(produce(c, "state", ("other" if os.environ.get("CONTROL") else "k", "1"), ("k", "2"), ("k", "3"))) == 3
    last = wires[0].offsets("state", -1, [0])[0][2] - 1
    assert wait_until(lambda: all(wire.offsets("state", -2, [0])[0] == (0, -1, 1) for wire in wires), 5)  # A node may first say NOT_LEADER of a new topic.
    time.sleep(1.5)  # A node stops watching a topic that is not asked for.

    delete_records(last)
    purged = len(c.versions(table))
    in_time(wait_until(lambda: any(v["kind"] == "checkpoint" for v in c.versions(table)[purged:]), 6), "no checkpoint came")
    starts = [wire.offsets("state", -2, [0])[0][2] for wire in wires]
    served = [[record[0] for record in wire.fetch("state", {0: 1})[0][2]] for wire in wires]
    expect(set(starts) == {last}, f"DeleteRecords up to {last} was acknowledged, but the nodes give the starts {starts}, and serve the offsets {served}")


main(case)
