"""Real consumers, with their default settings but for where they start. With KAFKA_BROKER_CLASSPATH set, Apache Kafka must pass the same tests."""

import contextlib
import itertools
import os
import pathlib
import subprocess
import sys
import threading
from collections.abc import Iterator
from typing import Any

import confluent_kafka
import kafka
import pytest
from clients import Cluster, Java, Librdkafka, until
from compare import Kafka

HERE, EPOCH = pathlib.Path(__file__).parent, 1_790_000_000_000
numbers = itertools.count()


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Any]:
    directory = tmp_path_factory.mktemp("server")
    with Kafka(directory, 1, password="secret") if "KAFKA_BROKER_CLASSPATH" in os.environ else Cluster(directory) as running:
        yield running


def send(server: Any, topic: str, count: int) -> list[str]:
    """Returns each record as the readers print it. Four partitions stay empty, and on Turntable the others end in a reject."""
    lines: list[str] = []
    producer = confluent_kafka.Producer(Librdkafka.settings(server) | {"enable.idempotence": True})
    for n in itertools.islice(numbers, count):
        key, value, timestamp, trace = f"key-{n}" * (n % 5 > 0), f'{{"n":{n},"part":null}}', EPOCH + n * 7919 % 1000, f"t{n}" * (n % 2)

        def told(error: Any, record: Any, rest: str = f"{timestamp} {key} {value} {trace and 'trace=' + trace}") -> None:
            lines.append(str(error) if error else f"{record.partition()} {record.offset()} {rest}")

        producer.produce(topic, value, key or None, partition=n % 12, timestamp=timestamp, headers={"trace": trace} if trace else None, on_delivery=told)
    for partition in range(12 * isinstance(server, Cluster)):
        producer.produce(topic, "no JSON", partition=partition, timestamp=EPOCH)
    assert producer.flush(60) == 0
    return lines


def by_partition(lines: list[str]) -> list[str]:
    return sorted(lines, key=lambda line: line.split()[0])


def start(server: Any, client: str, topic: str) -> "subprocess.Popen[str]":
    if client == "java":
        return Java.start(server, "consume", topic, {"group.id": topic, "auto.offset.reset": "earliest"})
    broker = server.settings()["bootstrap.servers"].split(",")[0]
    kcat = ["kcat", *(f"-X{name}={value}" for name, value in Librdkafka.settings(server).items()), "-quf", "%p %o %T %k %s %h\n"]
    words = {
        "kcat": [*kcat, "-Ct", topic],
        "kcat-to-the-end": [*kcat, "-eCt", topic],
        "kafkajs": ["node", HERE / "kafkajs_consumer.js", broker, topic, server.token],
        "kafka-go": [os.environ.get("KAFKAGO", ".venv-kafka/bin/kafkago"), broker, topic, server.token, "consume"],
    }.get(client, [".venv-readers/bin/python" if client == "spark" else sys.executable, HERE / "reader.py", client, broker, topic, server.token])
    return subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=os.environ | {"NODE_PATH": ".venv-kafka/node_modules"})


@contextlib.contextmanager
def reading(server: Any, client: str, topic: str) -> Iterator[list[str]]:
    lines: list[str] = []
    process = start(server, client, topic)

    def listen() -> None:
        for line in process.stdout or []:
            lines.append(line.rstrip("\n"))
        lines.extend(["ended"] * 10_000)  # so that nothing waits for more

    threading.Thread(target=listen, daemon=True).start()
    try:
        yield lines
    finally:
        process.kill()
        process.wait()


@pytest.mark.parametrize("client", ["java", "librdkafka", "kafka-python", "kcat", "kafkajs", "kafka-go", "spark"])
def test_a_consumer_gets_old_and_new_records_as_they_were_sent(server: Any, client: str) -> None:
    topic = server.create()
    sent = send(server, topic, 3000)
    with reading(server, client, topic) as got:
        until("the old records have come", lambda: len(got) >= len(sent), 180)
        sent += send(server, topic, 100)
        until("the new ones have come", lambda: len(got) >= len(sent))
        if isinstance(server, Cluster):
            server.call("PUT", "/v1/topics/" + topic, {"table": server.create()})  # The offsets jump.
        sent += send(server, topic, 100)
        until("the last ones have come", lambda: len(got) >= len(sent))
        assert by_partition(got) == by_partition(sent)


def test_kcat_stops_at_the_end(server: Any) -> None:
    topic = server.create()
    sent = send(server, topic, 500)
    assert by_partition(start(server, "kcat-to-the-end", topic).communicate(timeout=60)[0].splitlines()) == by_partition(sent)


def test_offsets_by_time_and_at_both_ends(server: Any) -> None:
    topic = server.create()
    sent = [tuple(map(int, line.split()[:3])) for line in send(server, topic, 500)]
    consumer = kafka.KafkaConsumer(bootstrap_servers=server.settings()["bootstrap.servers"].split(","), security_protocol="SASL_PLAINTEXT",
                                   sasl_mechanism="PLAIN", sasl_plain_username="any", sasl_plain_password=server.token)
    partitions = [kafka.TopicPartition(topic, number) for number in range(16)]
    for moment in 0, EPOCH + 500, EPOCH + 990, EPOCH + 1000:
        for partition, found in consumer.offsets_for_times(dict.fromkeys(partitions, moment)).items():
            assert (found and found[:2]) == min((one[1:] for one in sent if one[0] == partition.partition and one[2] >= moment), default=None)
    starts, ends = consumer.beginning_offsets(partitions), consumer.end_offsets(partitions)
    assert set(starts.values()) == {0} == {ends[partition] for partition in partitions[12:]}
    assert all(offset < ends[partitions[partition]] for partition, offset, _ in sent)
    consumer.close()
