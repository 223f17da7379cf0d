# needs: python
"""A producer's large frame reaches Kafka's consumers in two partitions, so out of order with itself and with the producer's other writes.

docs/reference/kafka.md: "A write's rows stay together, and so do a producer's writes."
The Python client sends a frame of over 16 MiB in pieces, under a series of their own, and only the last rows under the producer's name."""
import json

import pyarrow
import turntable
from _kafka_wire import Wire
from harness import Cluster, expect, main


def partitions(cluster, topic, rows):
    """Returns the ids in each partition, after three numbered frames of which the second has so many rows."""
    cluster.create(topic)
    client, first = turntable.Client([cluster.url()], token=cluster.token), 0
    for sequence, count in enumerate([10, rows, 10], 1):
        client.append(topic, pyarrow.table({"id": range(first, first + count), "val": ["x" * 1000] * count}), producer="depot-7", sequence=sequence)
        first += count
    wire, found, offsets = Wire(cluster), {}, dict.fromkeys(range(16), 0)
    while sum(map(len, found.values())) < first:
        for partition, (code, _, records, offsets[partition]) in wire.fetch(topic, offsets).items():  # noqa: B020 - the fetch is over before an offset changes
            assert code == 0
            if records:
                found.setdefault(partition, []).extend(json.loads(record[3])["id"] for record in records)
    return found


def case():
    cluster = Cluster("--nodes 1")
    assert len(partitions(cluster, "control", 10_000)) == 1
    found = partitions(cluster, "scans", 20_000)
    expect(len(found) == 1, f"one producer's rows are in several partitions: { {p: f'{len(ids)} from {ids[0]} to {ids[-1]}' for p, ids in found.items()} }")


main(case)
