# needs: kafka
"""docs/second-region.md: a promotion prints each topic's last kept offset. A producer that sends again what was told a higher one has each record there once.

The topics are a table's own, a managed one, and one that has come from another table, so that its offsets differ from its table's."""
import re
import time

from _durability_parts import add_part, must, tool
from _kafka_clients import consumer, producer, send, settings, take
from _regions import add_mirror, await_copy_of, fail_over, lose_the_region
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from harness import Cluster, expect, main

TOPICS = ["scans", "managed-one", "moved"]


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    for table in "scans", "earlier", "later":
        c.create(table)
    admin = AdminClient(settings(c))
    admin.create_topics([NewTopic("managed-one", 2, 1)], request_timeout=60)["managed-one"].result()
    c.call("PUT", "/v1/topics/moved", {"table": "earlier"}).ok()
    send(producer(c), "moved", [{"id": -1}])
    c.call("PUT", "/v1/topics/moved", {"table": "later"}).ok()

    told: dict[str, dict[int, int]] = {topic: {} for topic in TOPICS}

    def produce(topic: str, ids: list[int]) -> None:
        client = producer(c)
        for n in ids:
            (told[topic][n],) = send(client, topic, [{"id": n}], partition=n % 2, key=str(n))

    for topic in TOPICS:
        produce(topic, [1, 2, 3])
    add_mirror(c, "mirror", copy)
    await_copy_of(c, time.time())
    c.kill("mirror")
    for topic in TOPICS:
        produce(topic, [4, 5])
    lose_the_region(c)

    printed = must(tool(c, "restore", "--promote", catalog=add_part(c, "spare", "catalog", 9110), store=copy, bare=True)).said
    kept = fail_over(c, copy, "--overwrite").get("last_kept_offsets", {})
    for topic in TOPICS:
        expect(kept.get(topic) == told[topic][3] and re.search(rf"(?m)^{topic} +{kept[topic]}$", printed), f"{topic} was told {told[topic]}, and the promotion says {kept}")
        produce(topic, [n for n, offset in told[topic].items() if offset > kept[topic]])
        reader = consumer(c)
        reader.assign([TopicPartition(topic, partition, -2) for partition in (0, 1)])
        got = sorted(int(record.key()) for record in take(reader, 5, 60)[0] + take(reader, 1, 1)[0])
        expect(got == [1, 2, 3, 4, 5], f"{topic} has the records {got}")


main(case)
