"""Promise 1. kafkajs, with idempotent: true, makes four sends at once, of one record each and with the same key. One lands, and its
connection breaks before the answer arrives. Another then takes its numbers. All sends must succeed, and each record must be in the table once."""
# needs: kafka
from harness import Cluster, expect, main
from _ingest_kafka import Kafkajs, lose_answer


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("scans", id="long")
    producer = Kafkajs(cluster, "scans")
    producer.begin([0], key="depot")
    assert not producer.finish()
    lose_answer(cluster, lambda: [producer.begin([n], key="depot") for n in range(1, 5)], lambda: len(cluster.rows("scans")) >= 2)
    producer.finish()
    ids, errors = sorted(row["id"] for row in cluster.rows("scans")), list(filter(None, producer.answers.values()))
    expect(ids == list(range(5)) and not errors, f"five records were sent, and the table has {ids}; the sends gave the errors {errors}")


main(case)
