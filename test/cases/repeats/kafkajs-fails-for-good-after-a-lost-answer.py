# fails: sends to a healthy node failed
# takes: 54
"""Promise 4; docs/kafka.md lists kafkajs. With idempotent: true, it sends 17 records without keys. They land, and their connection breaks
before the answer arrives. The retry deals them out anew, so it has other records under numbers that are used, and is refused.
kafkajs then takes those numbers again for each later send. Those sends must succeed, and their records must be in the table once."""
# needs: kafka
from harness import Cluster, expect, main
from _ingest_kafka import Kafkajs, lose_answer

RECORDS = 17  # one more than there are partitions


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("scans", id="long")
    producer = Kafkajs(cluster, "scans")
    lots = [range(n * RECORDS, (n + 1) * RECORDS) for n in range(7)]
    producer.begin(lots[0])
    assert not producer.finish()
    lose_answer(cluster, lambda: producer.begin(lots[1]), lambda: len(cluster.rows("scans")) == 2 * RECORDS)
    producer.finish()
    errors = []
    for lot in lots[2:]:
        producer.begin(lot)
        errors += filter(None, [producer.finish()])
    expect(not errors, f"{len(errors)} of {len(lots[2:])} sends to a healthy node failed: {errors[:1]}")
    ids = sorted(row["id"] for row in cluster.rows("scans"))
    expect(ids == list(range(lots[-1].stop)), f"{lots[-1].stop} records were sent, and the table has {len(ids)}, of which {len(set(ids))} differ")


main(case)
