# needs: kafka
"""docs/kafka.md: the admin clients work as on Kafka. kafka-python's was told of its consumer's one leader, the broker 1, which its own list of brokers lacks.
So it could neither list a partition's offsets nor delete records."""
import kafka
from _kafka_clients import brokers, producer, send, settings
from confluent_kafka.admin import AdminClient
from harness import Bug, Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 2")
    for address in brokers(c):  # This client does not learn of a broker that joins after it has started.
        assert wait_until(lambda address=address: len(AdminClient(settings(c, bootstrap_servers=address)).list_topics(timeout=30).brokers) == 2, 30)
    admin = kafka.KafkaAdminClient(bootstrap_servers=brokers(c), security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN", sasl_plain_username="any", sasl_plain_password=c.token)
    admin.create_topics({"scans": {"num_partitions": 20}})
    offsets, last = send(producer(c), "scans", [b"a", b"b", b"c"], partition=19), kafka.TopicPartition("scans", 19)
    try:
        admin.delete_records({last: offsets[1]})
        start = admin.list_partition_offsets({last: kafka.admin.OffsetSpec.EARLIEST})[last].offset
    except kafka.errors.KafkaError as error:
        raise Bug(f"the admin client fails with {error!r}") from error
    expect(start == offsets[1], f"the partition starts at {start}, not {offsets[1]}")


main(case)
