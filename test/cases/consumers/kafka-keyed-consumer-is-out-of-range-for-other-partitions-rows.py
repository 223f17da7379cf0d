# needs: kafka
"""A consumer of a keyed table, which has read all that has expired, gets OFFSET_OUT_OF_RANGE and by default skips its new records.

docs/reference/kafka.md: a partition "starts after the last of them that it had". docs/kafka.md has that error only for a consumer that "falls behind retention".
A keyed table's write over HTTP counts as every partition's. So a quiet partition's start moves past its committed offset when other partitions' rows expire."""
import datetime

from _kafka_clients import consumer, ids, metric, take
from harness import Cluster, expect, main, wait_until


def row(number, days):
    return {"id": number, "at": (datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days)).isoformat()}


def carry_on(cluster, topic, others):
    """A group reads and commits every row. They expire while it is stopped, and the key 1 is written again. Returns what the group then gets."""
    columns = [{"name": "id", "type": "long", "required": True}, {"name": "at", "type": "timestamptz"}]
    cluster.call("PUT", f"/v1/tables/{topic}", {"columns": columns, "key": ["id"]}).ok()
    for number in [1, *others]:
        cluster.append(topic, [row(number, 10)]).ok()
    reader = consumer(cluster, topic, auto_offset_reset="earliest")
    reader.subscribe([topic])
    records, _ = take(reader, 1 + len(others), 30)
    assert len({m.partition() for m in records}) == 1 + len(others) and take(reader, 1, 2) == ([], [])
    reader.commit(asynchronous=False)
    reader.close()

    cluster.append(topic, [row(1, 0)]).ok()
    cluster.call("PATCH", f"/v1/tables/{topic}", {"retention": {"column": "at", "keep": "7d"}}).ok()
    assert wait_until(lambda: len(cluster.rows(topic)) == 1, 90)
    reader = consumer(cluster, topic)
    reader.subscribe([topic])
    return ids([m for m in take(reader, 1 + len(others), 10)[0] if b"_turntable_deleted" not in m.value()])  # The others' tombstones come too.


def case():
    cluster = Cluster("--nodes 1", epoch_length="250ms")
    assert carry_on(cluster, "control", []) == [1]
    got = carry_on(cluster, "parcels", [2])
    expect(got == [1], f"the group had missed nothing, and got {got} in place of the new row, with {metric(cluster, 'turntable_kafka_offset_out_of_range_total'):.0f} OFFSET_OUT_OF_RANGE")


main(case)
