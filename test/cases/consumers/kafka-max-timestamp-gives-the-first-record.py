# needs: kafka
"""An admin client that asks for the record with the highest timestamp is told the partition's first record.

docs/kafka.md and docs/reference/kafka.md offer ListOffsets, and do not list this question as unsupported. A refusal would be right too.
librdkafka asks with the time -3, and the node takes any negative time but -1 and -2 for 0."""
from _kafka_clients import producer, send, settings
from confluent_kafka import KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, OffsetSpec
from harness import Cluster, expect, main


def case():
    cluster, base = Cluster("--nodes 1"), 1_700_000_000_000
    cluster.create("scans")
    writer, admin = producer(cluster), AdminClient(settings(cluster))
    told = [send(writer, "scans", [{"id": n}], timestamp=base + later)[0] for n, later in enumerate([0, 1000, 9000, 2000])]

    def ask(spec):
        [found] = admin.list_offsets({TopicPartition("scans", 0): spec}).values()
        return found.result(30).offset, found.result().timestamp

    assert ask(OffsetSpec.for_timestamp(base + 5000)) == (told[2], base + 9000)
    try:
        found = ask(OffsetSpec.max_timestamp())
    except KafkaException as refusal:
        return f"refused: {refusal}"
    expect(found == (told[2], base + 9000), f"the offset and time of the newest record are {told[2], base + 9000}, and the answer was {found}")


main(case)
