"""A table with a busy partition and a quiet one, whose two records are far apart, and consumers that are programs."""
import collections
import json
import os
import subprocess
import threading
import time

import confluent_kafka
from _specs_registry import settings
from harness import Cluster, wait_until

BUSY, QUIET, RECORDS = 0, 3, 200_000


def table_with_a_quiet_partition():
    """CONTROL=1 puts the two records next to each other. A node of 1 GiB keeps 64 MiB of encoded records."""
    c = Cluster("--nodes 1", memory="1GiB")
    c.create("scans")
    producer = confluent_kafka.Producer(settings(c) | {"enable.idempotence": True, "compression.type": "lz4", "linger.ms": 20})

    def send(partition, count):
        for i in range(count):
            producer.produce("scans", json.dumps({"id": i, "val": f"{i:0980}"}), partition=partition)
            if i % 10_000 == 0:
                producer.flush()
        assert producer.flush(60) == 0

    between = 0 if os.environ.get("CONTROL") else RECORDS - 1
    send(QUIET, 1)
    send(BUSY, between)
    send(QUIET, 1)
    time.sleep(2)  # A node knows where the records of a table's last second are.
    send(BUSY, RECORDS - between)
    return c


def read_quiet_partition(c, client):
    """Returns how many of its records the client gets, and how many GB the node has encoded. librdkafka then reads both, as the control."""
    other = confluent_kafka.Consumer(settings(c) | {"group.id": "other", "enable.auto.commit": False})
    if client == "kafka-go":  # It asks for each partition by itself, so it takes another consumer at the end of the busy one.
        other.assign([confluent_kafka.TopicPartition("scans", BUSY, confluent_kafka.OFFSET_END)])
        other.poll(2)

    broker = settings(c)["bootstrap.servers"]
    words = {"kafkajs": ["node", "test/kafka/kafkajs_consumer.js", broker, "scans", c.token], "kafka-go": [".venv-kafka/bin/kafkago", broker, "scans", c.token, "consume"]}
    program, got = subprocess.Popen(words[client], env={**os.environ, "NODE_PATH": ".venv-kafka/node_modules"}, stdout=subprocess.PIPE), collections.Counter()

    def count():
        for line in program.stdout:
            got[int(line.split(b" ", 1)[0])] += 1

    threading.Thread(target=count, daemon=True).start()
    assert wait_until(lambda: got[QUIET] == 2 or got[BUSY] == RECORDS, 120), got
    wait_until(lambda: got[QUIET] == 2, 30)
    program.kill()
    encoded = sum(float(line.split()[1]) for line in c.call("GET", "/metrics").text.splitlines() if line.startswith("turntable_kafka_encoded_bytes_total"))
    other.assign([confluent_kafka.TopicPartition("scans", BUSY, confluent_kafka.OFFSET_END), confluent_kafka.TopicPartition("scans", QUIET, 0)])
    assert len(other.consume(2, 30)) == 2
    return got[QUIET], encoded / 1e9
