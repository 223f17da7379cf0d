# needs: kafka
"""From a partition's eleventh reject on, a librdkafka consumer gets the error MSG_SIZE_TOO_LARGE for each. Programs that raise a message's error stop there.

docs/kafka.md: "Rejects are not delivered". No record here has over 30 bytes.
The node takes a consumer past a reject by a batch without records. librdkafka takes each for a record that did not fit, doubles its fetch size up to 1 GiB, and then reports it."""
from _kafka_clients import consumer, producer, send, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main


def errors_beside(cluster, topic, other):
    """Twenty times, a good record is followed by another value."""
    cluster.create(topic)
    writer, reader, records, errors = producer(cluster), consumer(cluster), [], []
    reader.assign([TopicPartition(topic, 0, 0)])
    for n in range(20):
        for value in ({"id": n}, other):
            send(writer, topic, [value])
            got, failed = take(reader, 1, 0.3)
            records, errors = records + got, errors + failed
    assert len(records) >= 19
    return errors


def case():
    cluster = Cluster("--nodes 1")
    assert errors_beside(cluster, "control", {"id": -1}) == []
    errors = errors_beside(cluster, "scans", "not JSON")
    expect(not errors, f"20 rejects gave the consumer {len(errors)} errors, such as {errors[:1]}")


main(case)
