# needs: kafka
"""docs/second-region.md: the copy has the topics, and Kafka's consumers go on by themselves. That must hold for those that Kafka's tools manage.
After the mirror's last cut, one topic is purged further, and another is deleted and made again. All that is lost, and offsets must still only rise."""
import time

from _durability_parts import add_part
from _kafka_clients import consumer, producer, send, settings, take
from _regions import add_mirror, await_copy_of, fail_over, lose_the_region
from confluent_kafka import OFFSET_BEGINNING, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from harness import Cluster, expect, main

LAST = 39
CONFIGS = {"plain": {"retention.ms": "3600000"}, "compacted": {"cleanup.policy": "compact"}, "remade": {}}


def fill(c: Cluster, value: bytes) -> dict[str, list[int]]:
    client = producer(c)
    return {topic: send(client, topic, [value] * 3, partition=LAST, key=b"\xff") for topic in CONFIGS}


def read_from_the_start(c: Cluster):
    reader = consumer(c, auto_offset_reset="error", log_level=0)
    reader.assign([TopicPartition(topic, LAST, OFFSET_BEGINNING) for topic in CONFIGS])
    return reader


def expect_records(reader, *parts: tuple[bytes, dict[str, list[int]]]) -> None:
    wanted = sorted((topic, offset, value) for value, told in parts for topic, offsets in told.items() for offset in offsets)
    records, errors = take(reader, len(wanted), 60)
    got = sorted((m.topic(), m.offset(), m.value()) for m in records)
    expect(got == wanted and not errors, f"a consumer has got {got} and {errors}, not {wanted}")


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="1s")
    copy, admin = add_part(c, "copy", "store", 9100), AdminClient(settings(c, log_level=0))

    def create(topic: str) -> None:
        admin.create_topics([NewTopic(topic, LAST + 1, 1, config=CONFIGS[topic])])[topic].result()

    def purge(offset: int) -> None:
        (future,) = admin.delete_records([TopicPartition("plain", LAST, offset)]).values()
        future.result()

    for topic in CONFIGS:
        create(topic)
    kept = fill(c, b"\0kept")
    del kept["plain"][0]
    purge(kept["plain"][0])
    topics, running = c.call("GET", "/v1/topics").ok().json(), read_from_the_start(c)
    expect_records(running, (b"\0kept", kept))
    add_mirror(c, "mirror", copy, "--interval", "100ms")
    await_copy_of(c, time.time())
    c.kill("mirror")

    admin.delete_topics(["remade"])["remade"].result()
    create("remade")
    lost = fill(c, b"\0lost")
    expect_records(running, (b"\0lost", lost))
    purge(lost["plain"][1])
    lose_the_region(c)

    fail_over(c, copy)
    expect((now := c.call("GET", "/v1/topics").ok().json()) == topics, f"the topics were {topics}, and are {now}")
    new = fill(c, b"\0new")
    expect_records(running, (b"\0new", new))
    expect_records(read_from_the_start(c), (b"\0kept", kept), (b"\0new", new))


main(case)
