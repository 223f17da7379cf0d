"""Real Kafka clients for the cases about consumers."""
import json
import os
import subprocess
import sys
import threading
import time

from confluent_kafka import Consumer, Producer


def brokers(cluster):
    return [cluster.parts[name]["kafka"] for name in cluster.nodes]


def settings(cluster, **more):
    return {"bootstrap.servers": ",".join(brokers(cluster)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
            "sasl.username": "any", "sasl.password": cluster.token, "log_level": 2, **{k if k in ("on_commit", "log_level") else k.replace("_", "."): v for k, v in more.items()}}


def producer(cluster, **more):
    return Producer(settings(cluster, enable_idempotence=True, **more))


def consumer(cluster, group="g", **more):
    return Consumer(settings(cluster, **{"group_id": group, "enable_auto_commit": False, **more}))


def send(client, topic, rows, partition=0, **more):
    """Returns the offsets that the producer was told."""
    told = []
    for row in rows:
        client.produce(topic, row if isinstance(row, (str, bytes)) else json.dumps(row), partition=partition,
                       on_delivery=lambda error, record: told.append(error or record.offset()), **more)
    assert client.flush(60) == 0 and all(isinstance(offset, int) for offset in told), told
    return told


def take(client, count, seconds):
    """Polls until it has count records, or for that long. Returns the records and the errors."""
    records, errors, end = [], [], time.monotonic() + seconds
    while len(records) < count and time.monotonic() < end:
        for m in client.consume(min(count - len(records), 10_000), 0.2):
            (errors if m.error() else records).append(m.error() or m)
    return records, errors


def ids(records):
    return [json.loads(m.value())["id"] for m in records]


def metric(cluster, name):
    """The sum over all nodes."""
    return sum(float(line.rpartition(" ")[2]) for node in cluster.nodes
               for line in cluster.call("GET", "/metrics", node=node).text.splitlines() if line.startswith(name))


class Printing:
    """A consumer in a process of its own, which prints PARTITION OFFSET TIME KEY VALUE for each record. It reads from the start."""

    def __init__(self, cluster, kind, topic):
        first, token = brokers(cluster)[0], cluster.token
        login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="any" password="{token}";'
        argv = {
            "kafka-go": [".venv-kafka/bin/kafkago", first, topic, token, "consume"],
            "kafkajs": ["node", "test/kafka/kafkajs_consumer.js", first, topic, token],
            "kafka-python": [sys.executable, "test/kafka/reader.py", kind, first, topic, token],
            "librdkafka": [sys.executable, "test/kafka/reader.py", kind, first, topic, token],
            "java": ["java", "-Xmx512m", "-XX:-UsePerfData", "-cp", ".venv-kafka:.venv-kafka/jars/*", "Client", "consume", topic, f"bootstrap.servers={first}",
                     "security.protocol=SASL_PLAINTEXT", "sasl.mechanism=PLAIN", f"sasl.jaas.config={login}", f"group.id=java-{topic}", "auto.offset.reset=earliest"],
        }[kind]
        self.counts, self.last_words = [0] * 16, ""
        self.process = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env={**os.environ, "NODE_PATH": ".venv-kafka/node_modules"})
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            if (word := line.partition(b" ")[0]).isdigit():
                self.counts[int(word)] += 1
            elif line.strip():
                self.last_words = line.decode(errors="replace").strip()

    def stop(self):
        self.process.kill()
