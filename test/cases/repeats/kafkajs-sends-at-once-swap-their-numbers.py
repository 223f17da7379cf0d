"""Promise 1. kafkajs, with idempotent: true, makes two sends at once, of one record each and with the same key. The first lands, and its
connection breaks before the answer arrives. The second then takes its numbers. Both sends must succeed, and each record must be in the table once."""
# needs: kafka
from harness import Cluster, expect, main
from _ingest_kafka import Kafkajs, lose_answer


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("scans", id="long")
    producer = Kafkajs(cluster, "scans")
    producer.begin([0], key="depot")
    assert not producer.finish()
    lose_answer(cluster, lambda: [producer.begin([n], key="depot") for n in (1, 2)], lambda: len(cluster.rows("scans")) >= 2)
    producer.finish()
    ids, errors = sorted(row["id"] for row in cluster.rows("scans")), list(filter(None, producer.answers.values()))
    expect(ids == [0, 1, 2] and not errors, f"three records were sent, and the table has {ids}; the sends gave the errors {errors}")


main(case)
