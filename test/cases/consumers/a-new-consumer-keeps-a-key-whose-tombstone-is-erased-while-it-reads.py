# needs: kafka
# takes: 70
"""P4 and Y18. A compacted topic's `delete.retention.ms` is the time that a new consumer has to read from the first record to the last, and still end
with the right keys. docs/kafka.md also tells a keyed table's consumer to build its copy anew in that way. But a key's row and the tombstone or
removal that followed it are erased at the same moment. A consumer that is between the two just then gets the row, no tombstone and no error,
however short its whole read is. Its copy has the removed key for good.

New consumers of a compacted topic and of a keyed table start every two seconds, and each takes about 12 s. With CONTROL=1 nothing is erased meanwhile."""
import json
import os
import threading
import time

from _copies import keyed
from _kafka_clients import consumer, producer, settings
from confluent_kafka import OFFSET_BEGINNING, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic
from harness import Cluster, expect, main

OTHERS, READ_SECONDS, STARTS_FOR = 1200, 11.5, 48


def bootstrap(c: Cluster, topic: str, copies: list) -> None:
    """Builds a copy of partition 0 from its first record. The small queue stands for a topic that is larger than a client reads ahead."""
    client = consumer(c, auto_offset_reset="error", queued_min_messages=20, max_partition_fetch_bytes=60_000, fetch_queue_backoff_ms=20)
    client.assign([TopicPartition(topic, 0, OFFSET_BEGINNING)])
    began, copy, count = time.monotonic(), {}, 0
    while b"last" not in copy and time.monotonic() - began < 40:
        if (m := client.poll(1)) is None:
            continue
        if m.error():
            return client.close()  # It has been told.
        if m.value() is None or json.loads(m.value()).get("_turntable_deleted"):
            copy.pop(m.key(), None)
        else:
            copy[m.key()] = m.offset()
        count += 1
        time.sleep(max(began + READ_SECONDS * count / OTHERS - time.monotonic(), 0))
    copies.append((topic, time.monotonic() - began, copy))
    return client.close()


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="168h" if os.environ.get("CONTROL") else "90s")
    admin, client = AdminClient(settings(c)), producer(c)
    admin.create_topics([NewTopic("compacted", 1, config={"cleanup.policy": "compact"})])["compacted"].result(30)
    (described,) = admin.describe_configs([ConfigResource("topic", "compacted")]).values()
    allowed = int(described.result(30)["delete.retention.ms"].value) / 1000
    keyed(c, "parcels", "note:string", key="id:string")
    c.cli("topic", "set", "parcels", "parcels", "--keys", "text").check_returncode()
    keys = ["gone", *(f"P{n}" for n in range(OTHERS))]
    for topic in "compacted", "parcels":
        for key in keys:
            client.produce(topic, json.dumps({"id": key, "note": "x" * 1000}), key, partition=0)
        client.produce(topic, None, "gone", partition=0)
        client.produce(topic, json.dumps({"id": "last"}), "last", partition=0)
    assert client.flush(30) == 0 and len(c.rows("parcels")) == OTHERS + 1 and not c.rows("parcels", "?where=id.eq.gone")

    copies, threads = [], []
    for _ in range(STARTS_FOR // 2):
        for topic in "compacted", "parcels":
            threads.append(threading.Thread(target=bootstrap, args=(c, topic, copies)))
            threads[-1].start()
        time.sleep(2)
    for thread in threads:
        thread.join()
    in_time = [(topic, seconds, copy) for topic, seconds, copy in copies if b"last" in copy and seconds < allowed]
    print(f"delete.retention.ms is {allowed} s, and {len(in_time)} of {len(threads)} consumers read everything in less")
    wrong = [f"{topic} in {seconds:.0f} s" for topic, seconds, copy in in_time if b"gone" in copy]
    expect(not wrong, f"delete.retention.ms is {allowed:.0f} s, but {len(wrong)} new consumers ended with a removed key and no error. They had read {wrong}")
    assert len(in_time) > len(threads) / 2 or len(copies) < len(threads), "the consumers were too slow"


main(case)
