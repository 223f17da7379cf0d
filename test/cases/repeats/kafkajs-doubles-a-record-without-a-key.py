# fails: the table has \[0, (0, )?1(, 1)?\]
"""Promise 1; docs/kafka.md says that an idempotent producer's records land once "whichever nodes fail".
kafkajs, with idempotent: true, sends one record without a key. It lands, and its connection breaks before the answer arrives.
The retry goes to the next partition, under that one's numbers. The record must be in the table once."""
# needs: kafka
from harness import Cluster, expect, main
from _ingest_kafka import Kafkajs, lose_answer


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("scans", id="long")
    producer = Kafkajs(cluster, "scans")
    producer.begin([0])
    assert not producer.finish()
    lose_answer(cluster, lambda: producer.begin([1]), lambda: len(cluster.rows("scans")) == 2)
    error = producer.finish()
    ids = [row["id"] for row in cluster.rows("scans")]
    expect(ids == [0, 1], f"two records were sent, and the table has {ids}; the second send() gave {error or 'no error'}")


main(case)
