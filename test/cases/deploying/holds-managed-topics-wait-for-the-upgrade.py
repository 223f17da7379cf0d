# needs: kafka
"""docs/reference/kafka.md: managed topics need format 7, since a node of the last release knows only 16 partitions, and would drop a topic's settings.
Until the upgrade is finished they are refused, and nothing is left of the attempt. The old cluster's topics and records stay as they were."""
import harness
from _kafka_clients import consumer, producer, send, settings, take
from _known_builds import THIS, build, restart
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from harness import Cluster, expect, main, wait_until


def create(c):
    admin = AdminClient(settings(c))
    return admin.create_topics([NewTopic("wide", 64, 1, config={"cleanup.policy": "compact"})], request_timeout=60)["wide"].exception()


def case():
    build("4b71e2c3")
    c = Cluster("--nodes 2")
    c.create("scans")
    c.call("PUT", "/v1/topics/old-scans", {"table": "scans"}).ok()
    (old,) = send(producer(c), "old-scans", [{"id": 1}], partition=15)
    harness.BINARY = THIS
    for node in c.nodes:
        assert restart(c, node, THIS)
    expect("finish-upgrade" in str(refusal := create(c)), f"at format 6, CreateTopics has got {refusal}")
    expect("turntable_kafka" not in (tables := c.call("GET", "/v1/tables").ok().text), f"the refusal has left {tables}")
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 30)
    expect((refusal := create(c)) is None, f"at format 7, CreateTopics has got {refusal}")
    (new,) = send(producer(c), "wide", [b"\xff"], partition=63, key="k")
    reader = consumer(c)
    reader.assign([TopicPartition("old-scans", 15, 0), TopicPartition("wide", 63, 0)])
    got = sorted((m.topic(), m.offset(), m.value()) for m in take(reader, 2, 60)[0])
    expect(got == [("old-scans", old, b'{"id":1,"val":null}'), ("wide", new, b"\xff")], f"a consumer has got {got}")


main(case)
