# needs: kafka
# takes: 60
"""kafka-go and kafkajs never get a record that follows a long stretch of other partitions' records.

docs/kafka.md: "A consumer can read any table", and "Deleted and expired rows are left out". The record is there, and Java's consumer gets it.
A node takes a consumer across a gap in steps, by batches without records. kafka-go gets none of those, and kafkajs ignores them.
So all the chunks of the gap must be in the node's cache at once, and they also hold the busy partition's records. The cache has 64 MiB."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import os
import time

from _kafka_clients import Printing, metric, producer, send
from harness import Cluster, expect, main, wait_until

MIB = int(os.environ.get("MIB", "150"))
QUIET = 5


def case():
    cluster = Cluster("--nodes 1", memory="1GiB")
    cluster.create("scans")
    writer = producer(cluster)
    send(writer, "scans", [{"id": -1}], QUIET)
    for n in range(MIB):
        send(writer, "scans", [{"id": 1000 * n + i, "val": "x" * 1000} for i in range(1000)], 0)
    send(writer, "scans", [{"id": -2}], QUIET)
    time.sleep(2)  # A node goes straight to the writes of a table's last second.
    send(writer, "scans", [{"id": -3}], 1)
    got = {}
    for kind in os.environ.get("KINDS", "java kafka-go kafkajs").split():
        cluster.call("PUT", f"/v1/topics/{(topic := 'for-' + kind)}", {"table": "scans"}).ok()  # It also names the group.
        before, client = metric(cluster, "turntable_kafka_encoded_bytes_total"), Printing(cluster, kind, topic)
        assert wait_until(lambda: client.counts[0] == 1000 * MIB, 90), (kind, client.counts)
        wait_until(lambda: client.counts[QUIET] == 2, 20)
        got[kind] = client.counts[QUIET]
        print(f"{kind}: {client.counts}; the node encoded {(metric(cluster, 'turntable_kafka_encoded_bytes_total') - before) / 2**20:.0f} MiB for it")
        client.stop()
    assert got.get("java", 2) == 2
    expect(set(got.values()) == {2}, f"of the 2 records in the partition {QUIET}, these had arrived 20 s after all the others: {got}")


main(case)
