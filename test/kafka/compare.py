"""Counts what librdkafka doubles and loses while a server is paused, with Turntable and with Kafka itself.

Doubling that Kafka shows too is the client's doing. Arguments, if any, name the cases to run.
"""

import collections
import contextlib
import json
import multiprocessing
import os
import pathlib
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

import confluent_kafka
import confluent_kafka.admin
from clients import Cluster, Librdkafka

RECORDS, SECONDS, PAUSE, PAUSES_AT = 96_000, 36, 7, [3, 14, 25]
LIMIT = 500_000  # of a batch, on both servers
# Each case has the producer's settings, and whether some records are too large.
CASES = {
    "defaults": ({}, False),
    "timeout": ({"message.timeout.ms": 5000}, False),
    "timeout-and-reconnects": ({"message.timeout.ms": 5000, "socket.timeout.ms": 3000, "request.timeout.ms": 3000}, False),
    "no-timeout": ({"message.timeout.ms": 0, "socket.timeout.ms": 3000, "request.timeout.ms": 3000}, False),
    "too-large": ({"socket.timeout.ms": 3000, "request.timeout.ms": 3000}, True),
    "too-large-for-the-client": ({"socket.timeout.ms": 3000, "request.timeout.ms": 3000, "message.max.bytes": LIMIT}, True),
}


class Turntable(Cluster):
    def __init__(self, directory, nodes, paused, env=None):
        super().__init__(directory, "--nodes", str(nodes), "--store-latency", "10ms", "--catalog-latency", "5ms", TURNTABLE_MAX_BODY=str(LIMIT), **env or {})
        processes = json.loads((pathlib.Path(directory) / "cluster.json").read_text())["processes"]
        self.paused = [p["pid"] for p in processes if p["role"] == paused][-1]

    def numbers(self, topic):
        return [row["n"] for row in self.call("GET", f"/v1/tables/{topic}/rows")]


class Kafka(contextlib.AbstractContextManager):
    """The first broker is also the controller. Each partition has one replica."""

    def __init__(self, directory, brokers, password=""):
        self.token, self.topics, self.protocol = password, 0, "SASL_PLAINTEXT" if password else "PLAINTEXT"
        login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="any" password="{password}" user_any="{password}";'
        with contextlib.ExitStack() as stack:
            controller, *self.ports = [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(1 + brokers)]
        java, self.brokers = ["java", "-Xmx1g", "-cp", os.environ["KAFKA_BROKER_CLASSPATH"]], []
        for node, port in enumerate(self.ports):
            path = pathlib.Path(directory) / f"{node}.properties"
            path.write_text("\n".join(f"{k}={v}" for k, v in {
                "node.id": node, "process.roles": "broker" if node else "broker,controller", "log.dirs": f"{directory}/{node}",
                "listeners": f"{self.protocol}://127.0.0.1:{port}" + ("" if node else f",CONTROLLER://127.0.0.1:{controller}"),
                "controller.listener.names": "CONTROLLER", "controller.quorum.voters": f"0@127.0.0.1:{controller}", "message.max.bytes": LIMIT,
                "inter.broker.listener.name": self.protocol, "sasl.enabled.mechanisms": "PLAIN", "sasl.mechanism.inter.broker.protocol": "PLAIN",
                "listener.security.protocol.map": f"CONTROLLER:PLAINTEXT,{self.protocol}:{self.protocol}",
                "listener.name.sasl_plaintext.plain.sasl.jaas.config": login, "offsets.topic.replication.factor": 1, "log.retention.ms": -1,
            }.items()))
            quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            subprocess.run([*java, "kafka.tools.StorageTool", "format", "-t", "dHVybnRhYmxlLWthZmthcw", "-c", path], check=True, **quiet)
            self.brokers.append(subprocess.Popen([*java, "kafka.Kafka", path], **quiet))
        self.paused = self.brokers[-1].pid

    def __exit__(self, *_):
        for broker in self.brokers:
            broker.kill()
            broker.wait()

    def settings(self):
        return {"bootstrap.servers": ",".join(f"127.0.0.1:{port}" for port in self.ports), "log_level": 0,
                "security.protocol": self.protocol, "sasl.mechanism": "PLAIN"}

    def create(self, config=None):
        admin, name = confluent_kafka.admin.AdminClient(Librdkafka.settings(self) if self.token else self.settings()), f"t{self.topics or ''}"
        self.topics += 1
        while len(admin.list_topics(timeout=60).brokers) < len(self.brokers):
            time.sleep(0.5)
        admin.create_topics([confluent_kafka.admin.NewTopic(name, 16, 1, config=config or {})])[name].result()
        return name

    def numbers(self, topic):
        consumer = confluent_kafka.Consumer(self.settings() | {"group.id": "g", "enable.auto.commit": False, "enable.partition.eof": True})
        consumer.assign([confluent_kafka.TopicPartition(topic, partition, 0) for partition in range(16)])
        numbers, ended = [], set()
        while len(ended) < 16:
            if (record := consumer.poll(60)).error():
                ended.add(record.partition())
            else:
                numbers.append(json.loads(record.value())["n"])
        return numbers


def run(server, settings, too_large):
    topic = server.create()
    p, began = Librdkafka(server, topic, settings | {"log_level": 0}), time.monotonic()

    def pause():
        for at in PAUSES_AT:
            time.sleep(max(began + at - time.monotonic(), 0))
            os.kill(server.paused, signal.SIGSTOP)
            time.sleep(PAUSE)
            os.kill(server.paused, signal.SIGCONT)

    pauser = threading.Thread(target=pause)
    pauser.start()
    for n in range(RECORDS):
        time.sleep(max(began + n * SECONDS / RECORDS - time.monotonic(), 0))
        try:
            p.send(n % 16, json.dumps({"n": n}) + " " * (LIMIT * (too_large and n % 2003 == 2002)))
        except confluent_kafka.KafkaException as refusal:
            p.answers[n], p.sent = str(refusal), n + 1
    pauser.join()
    p.close()
    landed = collections.Counter(server.numbers(topic))
    failed = {n for n, error in p.answers.items() if error}
    return (f"{sum(count > 1 for count in landed.values())} doubled, {len(p.answers.keys() - failed - landed.keys())} acknowledged but lost, "
            f"{len(failed)} failed, of which {len(failed & landed.keys())} landed")


SERVERS = {
    "one node": (Turntable, 1, "node"), "one of three nodes": (Turntable, 3, "node"),
    "the catalog": (Turntable, 3, "catalog"), "the store": (Turntable, 3, "store"),
    "one Kafka broker": (Kafka, 1), "one of three Kafka brokers": (Kafka, 3),
}


def compare(case, name):
    start, *arguments = SERVERS[name]
    with tempfile.TemporaryDirectory() as directory, start(directory, *arguments) as server:
        return f"{case}, pausing {name}: {run(server, *CASES[case])}"


if __name__ == "__main__":
    with multiprocessing.Pool(len(SERVERS)) as pool:
        for case in sys.argv[1:] or CASES:
            print(*pool.starmap(compare, [(case, name) for name in SERVERS]), sep="\n", flush=True)
