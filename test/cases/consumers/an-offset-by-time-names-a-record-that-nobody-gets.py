# needs: kafka
"""An offset by time is that of the first record at or after that time (C10).

In a topic with `compact,delete`, DeleteRecords and retention land tombstones that consumers never get. The search by time finds them all the same.
So it names an offset at which there is no record, and a consumer that seeks there gets records from before the time that it has asked for.

With CONTROL=1 the topic's policy is only `delete`."""
import os
import time

import harness
from _kafka_clients import consumer, producer, send, settings, take
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from harness import Cluster, expect


def case():
    c = Cluster("--nodes 1")
    admin = AdminClient(settings(c))
    admin.create_topics([NewTopic("windows", 1, config={"cleanup.policy": "delete" if os.environ.get("CONTROL") else "compact,delete"})])["windows"].result(30)
    client, now = producer(c), int(time.time() * 1000)
    send(client, "windows", ["first"], key="a", timestamp=now - 7_200_000)
    next(iter(admin.delete_records([TopicPartition("windows", 0, 1)]).values())).result(30)
    send(client, "windows", ["an hour old"], key="b", timestamp=now - 3_600_000)
    [wanted] = send(client, "windows", ["new"], key="c", timestamp=now)

    reader = consumer(c)
    reader.assign(found := reader.offsets_for_times([TopicPartition("windows", 0, now - 60_000)], 20))
    got = [(m.offset(), m.value()) for m in take(reader, 2, 3)[0]]
    expect(found[0].offset == wanted, f"the first record of the last minute is at {wanted}, but the search by time says {found[0].offset}, from where a consumer gets {got}")


harness.main(case)
