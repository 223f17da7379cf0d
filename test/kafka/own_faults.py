"""Plays the faults that docs/reference/kafka.md calls the clients' own, against Turntable and against Kafka itself. It fails if Kafka does not show one.

Arguments, if any, name the functions to play."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time

import confluent_kafka
from _ingest_kafka import Connection, batch
from clients import Librdkafka, until
from compare import Kafka, Turntable


@contextlib.contextmanager
def paused(server):
    os.kill(server.paused, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(server.paused, signal.SIGCONT)


def kafkajs_after_a_lost_answer(server):
    """The second of two records without keys lands, and its connection breaks before the answer is read."""
    topic = server.create()
    words = ["node", "-r", "./test/kafka/lose_answer.js", "test/cases/parts/_ingest_kafkajs_sends.js", server.settings()["bootstrap.servers"], server.token, topic]
    with subprocess.Popen(words, env=os.environ | {"NODE_PATH": ".venv-kafka/node_modules"}, text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as p:
        for n in range(2):
            p.stdin.write(json.dumps([{"value": json.dumps({"n": n}), "headers": {"lose-answer": ""} if n else {}}]) + "\n")
            assert p.stdout.readline().split() == [str(n)]
        p.kill()
    return sorted(server.numbers(topic)), [0, 1]


def librdkafka_after_a_timeout(server):
    """Two records of different ages share a batch, and the server is paused until the older has timed out."""
    topic = server.create()
    p = Librdkafka(server, topic, {"message.timeout.ms": 7000, "linger.ms": 4000, "log_level": 0})
    p.send_row(0)
    p.flush()
    p.send_row(0)
    time.sleep(3.9)
    p.send_row(0)
    with paused(server):
        until("the older has timed out", lambda: 1 in p.answers)
    p.close()
    time.sleep(3)
    return sorted(server.numbers(topic)), [0, 1, 2]


class Link(Connection):
    def __init__(self, server):
        host, port = server.settings()["bootstrap.servers"].split(":")
        self.link = socket.create_connection((host, int(port)), timeout=60)
        self.incoming = self.link.makefile("rb")
        if server.token:
            self.ask(17, 1, b"\0\5PLAIN")
            secret = b"\0any\0" + server.token.encode()
            self.ask(36, 0, len(secret).to_bytes(4, "big") + secret)


def an_epoch_that_has_gone_round(server):
    """A new record has the numbers and the value of the partition's last one. Both are acknowledged."""
    topic, link = server.create(), Link(server)
    until("ids are given out", lambda: link.ask(22, 0, b"\xff\xff\0\0\0\0")[4:6] == b"\0\0")
    producer = link.new_id()
    for _ in range(2):
        assert link.deliver(topic, batch([{"n": 1}], producer, 0, 0), tries=100) == 0
        time.sleep(0.1)
    return server.numbers(topic), [1, 1]


def a_consumer_behind_compaction(server):
    """A consumer has the key 1, and is away until that key's later value and its removal have both been cleaned up. Returns the keys of its copy, and of the topic."""
    settings, is_kafka = Librdkafka.settings(server) if server.token else server.settings(), isinstance(server, Kafka)
    if is_kafka:
        topic = server.create({"cleanup.policy": "compact", "delete.retention.ms": "100", "segment.ms": "100", "min.cleanable.dirty.ratio": "0.01"})
    else:
        topic = "keyed"
        server.call("PUT", f"/v1/tables/{topic}", {"columns": [{"name": "n", "type": "long", "required": True}], "key": ["n"]})
    producer, copy = confluent_kafka.Producer(settings), set()

    def send(n, removes=False):
        producer.produce(topic, None if removes else json.dumps({"n": n}), json.dumps({"n": n}), partition=0)
        assert producer.flush(60) == 0

    def read(offset):
        consumer = confluent_kafka.Consumer(settings | {"group.id": "g", "enable.auto.commit": False, "enable.partition.eof": True, "auto.offset.reset": "error"})
        consumer.assign([confluent_kafka.TopicPartition(topic, 0, offset)])
        records = []
        while not (record := consumer.poll(60)).error():
            records.append((json.loads(record.key())["n"], record.value() is None or b"_turntable_deleted" in record.value()))
        consumer.close()
        assert record.error().code() == confluent_kafka.KafkaError._PARTITION_EOF, record.error()
        return records

    def apply(records):
        for n, removes in records:
            (copy.discard if removes else copy.add)(n)

    send(1)
    apply(read(0))
    send(1)
    send(1, removes=True)
    until("the key 1 is cleaned up", lambda: send(2) or time.sleep(1) or all(n != 1 for n, _ in read(0)), 180)
    apply(read(1))
    return sorted(copy), [2]


if __name__ == "__main__":
    for fault in kafkajs_after_a_lost_answer, librdkafka_after_a_timeout, an_epoch_that_has_gone_round, a_consumer_behind_compaction:
        if sys.argv[1:] and fault.__name__ not in sys.argv[1:]:
            continue
        erasure = {"TURNTABLE_EPOCH_LENGTH": "200ms", "TURNTABLE_ERASE_WITHIN": "24s"} if fault is a_consumer_behind_compaction else {}
        for start, *arguments in (Turntable, 1, "catalog", erasure), (Kafka, 1):
            with tempfile.TemporaryDirectory() as directory, start(directory, *arguments) as server:
                stored, sent = fault(server)
            print(f"{fault.__name__.replace('_', ' ')}: {start.__name__} has {stored} for {sent}", flush=True)
            if start is Kafka and stored == sent:
                sys.exit("Kafka did not show this fault")
