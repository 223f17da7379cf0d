"""Apache Kafka's own programs, unchanged. Each test plays the same on Kafka's broker and on a cluster that loses a node, and compares what they give."""

import collections
import concurrent.futures
import contextlib
import json
import os
import pathlib
import random
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.request

import confluent_kafka
import confluent_kafka.admin
import pytest
from clients import BINARY, Cluster, Librdkafka
from compare import Kafka

HERE = pathlib.Path(__file__).parent
JAVA = ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-Xmx768m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
        "-cp", os.environ["KAFKA_BROKER_CLASSPATH"]]
# What the scripts in Kafka's bin/ run.
SCRIPTS = {
    "kafka-topics.sh": "org.apache.kafka.tools.TopicCommand", "kafka-configs.sh": "kafka.admin.ConfigCommand",
    "kafka-consumer-groups.sh": "org.apache.kafka.tools.consumer.group.ConsumerGroupCommand",
    "kafka-delete-records.sh": "org.apache.kafka.tools.DeleteRecordsCommand", "kafka-get-offsets.sh": "org.apache.kafka.tools.GetOffsetShell",
    "kafka-console-consumer.sh": "org.apache.kafka.tools.consumer.ConsoleConsumer", "kafka-console-producer.sh": "org.apache.kafka.tools.ConsoleProducer",
    "connect-distributed.sh": "org.apache.kafka.connect.cli.ConnectDistributed", "connect-mirror-maker.sh": "org.apache.kafka.connect.mirror.MirrorMaker",
}


def settle(get, holds, seconds=240):
    """Returns the first value of which something holds."""
    deadline = time.monotonic() + seconds
    while not holds(value := get()):
        assert time.monotonic() < deadline, f"gave up at {value!r:.3000}"
        time.sleep(0.5)
    return value


class Server:
    """What is the same for both."""

    def __init__(self, directory):
        self.directory = directory
        directory.mkdir()

    def address(self):
        return self.settings()["bootstrap.servers"]

    def sign_in(self):
        (self.directory / "client.properties").write_text(self.login)
        return "client.properties"

    def tool(self, script, *words, option="--command-config", stdin=""):
        done = subprocess.run([*JAVA, SCRIPTS[script], "--bootstrap-server", self.address(), option, self.sign_in(), *words],
                              cwd=self.directory, input=stdin, capture_output=True, text=True, timeout=200, check=False)
        return done.returncode, done.stdout + done.stderr

    @contextlib.contextmanager
    def running(self, *words):
        with open(self.directory / "program.log", "a") as log:
            process = subprocess.Popen([*JAVA, *words], cwd=self.directory, stdin=subprocess.PIPE, stdout=log, stderr=log)
        try:
            yield process
        finally:
            process.kill()
            process.wait()
            print((self.directory / "program.log").read_text()[-6000:])

    def create(self, topic, partitions, **config):
        admin = confluent_kafka.admin.AdminClient(self.settings())
        admin.create_topics([confluent_kafka.admin.NewTopic(topic, partitions, 1, config={k.replace("_", "."): v for k, v in config.items()})])[topic].result()

    def produce(self, topic, records):
        producer, errors = confluent_kafka.Producer(self.settings() | {"enable.idempotence": True}), []
        for record in records:
            producer.produce(topic, on_delivery=lambda error, _: errors.append(error), **record)
        assert producer.flush(120) == 0 and not any(errors), errors

    def consumer(self, group):
        return contextlib.closing(confluent_kafka.Consumer(self.settings() | {"group.id": group, "enable.auto.commit": False, "enable.partition.eof": True}))

    def read(self, topic, group=None):
        """Returns each partition's records, from the group's position or else from the start."""
        with self.consumer(group or "reader") as consumer:
            found = consumer.list_topics(timeout=60).topics.get(topic)
            records, ended = {partition: [] for partition in (found.partitions if found else [])}, set()
            first = confluent_kafka.OFFSET_STORED if group else confluent_kafka.OFFSET_BEGINNING
            consumer.assign([confluent_kafka.TopicPartition(topic, partition, first) for partition in records])
            while len(ended) < len(records):
                m = consumer.poll(90)
                assert m is not None, f"{topic} has not ended"
                if not m.error():
                    records[m.partition()].append((m.key(), m.value(), m.headers(), m.timestamp()))
                elif m.error().code() == confluent_kafka.KafkaError._PARTITION_EOF:
                    ended.add(m.partition())
            return records

    def values(self, topic):
        return [record[1] for records in self.read(topic).values() for record in records]


class Apache(Server):
    login = ""

    def __enter__(self):
        self.broker = Kafka(self.directory, 1)
        return self

    def __exit__(self, *_):
        self.broker.__exit__()

    def settings(self):
        return self.broker.settings()

    def lose_a_node(self): pass
    def restore(self): pass
    def await_erasure(self, *_): pass


class Turntable(Server):
    def __init__(self, directory, **env):
        super().__init__(directory)
        self.env, self.data, self.lost = env, directory / "data", None

    def __enter__(self):
        self.cluster = Cluster(self.data, "--nodes", "3", **self.env)
        self.login = ("security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\nsasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule "
                      f'required username="any" password="{self.cluster.token}";\n')
        return self

    def __exit__(self, *_):
        self.cluster.__exit__()

    def settings(self):
        return Librdkafka.settings(self.cluster) | {"log_level": 0}

    def lose_a_node(self):
        """Kills the one that admin clients take for the controller."""
        known = confluent_kafka.admin.AdminClient(self.settings()).list_topics(timeout=60)
        lost = next(i for i, node in enumerate(self.cluster.nodes) if node["kafka"].endswith(f":{known.brokers[known.controller_id].port}"))
        self.cluster.signal(lost, signal.SIGKILL)
        if self.lost is not None:
            self.cluster.restart(self.lost)
        self.lost = lost

    def restore(self):
        self.__exit__()
        for catalog in self.data.glob("catalog-*"):
            shutil.rmtree(catalog)
        subprocess.run([BINARY, "restore", "--dir", self.data, "--failed-at", "1h"], check=True)
        (self.data / "cluster.json").unlink(missing_ok=True)
        self.lost = None
        self.__enter__()

    def await_erasure(self, topic, records):
        settle(lambda: len(self.values(topic)), lambda left: left == records)


def on_both(play, directory, **env):
    def on(server):
        with server:
            return play(server)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        ours, theirs = pool.map(on, [Turntable(directory / "turntable", **env), Apache(directory / "kafka")])
    assert ours == theirs, "\n".join(f"{a!r:.3000}\n{b!r:.3000}" for a, b in zip(ours, theirs) if a != b)
    return ours


def test_kafka_topics_and_kafka_configs(tmp_path):
    def play(server):
        said = []

        def run(script, *words):
            status, output = server.tool(script, *words)
            # Ids and leaders differ, and so do the words of an error. Synonyms name a broker's settings.
            kept = re.findall(r"PartitionCount: \d+|Partition: \d+|(?:cleanup.policy|retention.ms|segment.ms)=\w+(?:,delete\b)?|"
                              r"^Created topic.*|^Completed.*|^depot\S+$|low_watermark: \d+|errors\.\w+Exception|does not exist", re.sub(r"synonyms=.*", "", output), re.MULTILINE)
            said.append((words, status, sorted(set(kept))))
            return output

        topic, entity = ("--topic", "depot-scans"), ("--entity-type", "topics", "--entity-name", "depot-scans")
        run("kafka-topics.sh", "--create", *topic, "--partitions", "24", "--config", "cleanup.policy=compact,delete", "--config", "retention.ms=3600000")
        run("kafka-topics.sh", "--create", *topic)
        run("kafka-topics.sh", "--create", "--topic", "depot-bad", "--config", "retention.ms=soon")
        server.lose_a_node()
        run("kafka-topics.sh", "--alter", *topic, "--partitions", "40")
        run("kafka-topics.sh", "--alter", *topic, "--partitions", "2")
        run("kafka-configs.sh", *entity, "--alter", "--add-config", "retention.ms=7200000,segment.ms=60000")
        assert "PartitionCount: 40" in run("kafka-topics.sh", "--describe", *topic)
        server.produce("depot-scans", [{"key": str(n), "value": "v", "partition": 39} for n in range(10)])
        (server.directory / "offsets.json").write_text(json.dumps({"version": 1, "partitions": [{"topic": "depot-scans", "partition": 39, "offset": 4}]}))
        assert "low_watermark: 4" in run("kafka-delete-records.sh", "--offset-json-file", "offsets.json")
        said.append([record[0] for record in server.read("depot-scans")[39]])
        run("kafka-configs.sh", *entity, "--alter", "--delete-config", "segment.ms")
        assert "retention.ms=7200000" in run("kafka-configs.sh", *entity, "--describe")
        run("kafka-topics.sh", "--list")
        run("kafka-topics.sh", "--delete", *topic)
        run("kafka-topics.sh", "--delete", *topic)
        run("kafka-topics.sh", "--create", *topic)
        run("kafka-topics.sh", "--describe", *topic)
        return [*said, server.read("depot-scans")]

    assert on_both(play, tmp_path)[-1] == {0: []}


def test_a_refusal_says_what_is_lacking(tmp_path):
    with Turntable(tmp_path / "turntable") as server:
        status, output = server.tool("kafka-topics.sh", "--create", "--topic", "a", "--config", "retention.bytes=1000")
        assert status and "retention.bytes: Turntable can't honour 1000" in output, output
        with pytest.raises(confluent_kafka.KafkaException, match="Turntable has no transactions"):
            confluent_kafka.Producer(server.settings() | {"transactional.id": "t"}).init_transactions(30)


def test_distributed_connect_across_a_restart(tmp_path):
    def play(server):
        with socket.create_server(("127.0.0.1", 0)) as free:
            url = f"http://127.0.0.1:{free.getsockname()[1]}"
        settings = {"bootstrap.servers": server.address(), "listeners": url, "group.id": "connect", "plugin.discovery": "service_load",
                    "offset.flush.interval.ms": 1000, "producer.enable.idempotence": "true", "scheduled.rebalance.max.delay.ms": 0}
        settings |= {f"{part}.converter": "org.apache.kafka.connect.storage.StringConverter" for part in ("key", "value")}
        for part in "offset", "config", "status":
            settings |= {f"{part}.storage.topic": f"connect-{part}", f"{part}.storage.replication.factor": 1}
        lines = [side + line for side in ("", "producer.", "consumer.", "admin.") for line in server.login.splitlines()]
        (server.directory / "connect.properties").write_text("\n".join(lines + [f"{k}={v}" for k, v in settings.items()]))
        source, sink, written = server.directory / "in.txt", server.directory / "out.txt", []
        sink.touch()

        def put(name, config):
            request = urllib.request.Request(f"{url}/connectors/{name}/config", json.dumps(config).encode(), {"Content-Type": "application/json"}, method="PUT")
            try:
                return urllib.request.urlopen(request, timeout=100).status
            except OSError as error:
                return error

        def copy(count):
            more = [str(n) for n in range(len(written), len(written) + count)]
            with open(source, "a") as file:
                file.write("".join(line + "\n" for line in more))
            written.extend(more)
            settle(lambda: sink.read_text().split(), lambda copied: written[-1] in copied)

        for run in range(2):
            with server.running(SCRIPTS["connect-distributed.sh"], "connect.properties") as worker:
                for name, config in [] if run else [
                    ("in", {"connector.class": "FileStreamSource", "file": "in.txt", "topic": "lines",
                            "topic.creation.default.replication.factor": -1, "topic.creation.default.partitions": 1}),
                    ("out", {"connector.class": "FileStreamSink", "file": "out.txt", "topics": "lines"}),
                ]:
                    settle(lambda name=name, config=config: put(name, config), lambda status: status in (200, 201))
                copy(500)
                server.lose_a_node()
                copy(500)
                worker.terminate()
                worker.wait(120)
        partitions = {topic: len(server.read(topic)) for topic in ("connect-offset", "connect-config", "connect-status")}
        return server.values("lines"), sink.read_text().split(), partitions

    lines = [str(n) for n in range(2000)]
    assert on_both(play, tmp_path) == ([line.encode() for line in lines], lines, {"connect-offset": 25, "connect-config": 1, "connect-status": 5})


def test_streams_keeps_its_state_through_an_empty_disk_an_erasure_and_a_restore(tmp_path):
    def play(server):
        server.create("scans", 20)
        server.create("counts", 3)
        choose, sent, seen = random.Random(1), collections.Counter(), []

        def counts():
            return {key.decode(): int(value) for records in server.read("counts").values() for key, value, *_ in records}

        def count(n):
            values = [f"parcel-{choose.randrange(50)}" for _ in range(n)]
            server.produce("scans", [{"value": value, "partition": choose.randrange(20)} for value in values])
            sent.update(values)
            seen.append(settle(counts, lambda now: sum(now.values()) >= sent.total()))
            assert seen[-1] == sent

        for before in lambda: None, lambda: None, lambda: server.await_erasure("count-n-changelog", len(sent)), server.restore:
            before()
            with server.running(HERE / "Count.java", server.address(), server.sign_in()) as job:
                count(1000)
                if len(seen) == 1:
                    server.lose_a_node()
                count(1000)
                settle(lambda: server.values("count-values-repartition"), lambda left: not left)
                job.stdin.close()
                assert job.wait(120) == 0
        return seen

    on_both(play, tmp_path, TURNTABLE_EPOCH_LENGTH="500ms", TURNTABLE_ERASE_WITHIN="60s")


def test_the_page_on_moving_from_kafka(tmp_path):
    steps = re.findall(r"```sh\n(.*?)```", (HERE.parents[1] / "docs/moving-from-kafka.md").read_text(), re.DOTALL)
    connect, start, compare, check, stop = steps
    for script, main in SCRIPTS.items():
        (tmp_path / script).write_text(f"#!/bin/sh\nexec {' '.join(map(repr, JAVA))} {main} \"$@\"\n")
        (tmp_path / script).chmod(0o755)
    choose, topics = random.Random(2), {"depot.scans": 24, "depot.addresses": 3}

    with Apache(tmp_path / "kafka") as kafka, Turntable(tmp_path / "turntable") as ours:
        def run(step, check=True):
            env = {"PATH": f"{tmp_path}:{BINARY.parent}:{os.environ['PATH']}", "KAFKA": kafka.address(), "TURNTABLE": ours.address(),
                   "TURNTABLE_TOKEN": ours.cluster.token, "TURNTABLE_URL": ",".join(node["url"] for node in ours.cluster.nodes)}
            return subprocess.run(["bash", "-ec", step], cwd=tmp_path, env=os.environ | env, stdout=subprocess.PIPE, text=True, timeout=200, check=check).stdout

        def fill(n):
            for topic, partitions in topics.items():
                kafka.produce(topic, [{
                    "partition": choose.randrange(partitions), "key": choose.randbytes(choose.randrange(3)), "timestamp": int(time.time() * 1000) - choose.randrange(10**6),
                    "value": choose.choice([None, b"", *[choose.randbytes(choose.randrange(300))] * 3]), "headers": choose.choice([[], [("h", choose.randbytes(3)), ("h", None)]]),
                } for _ in range(n)])

        def commit(group, behind):
            with kafka.consumer(group) as consumer:
                ends = [confluent_kafka.TopicPartition("depot.scans", p, len(records) - behind) for p, records in kafka.read("depot.scans").items()]
                consumer.commit(offsets=ends, asynchronous=False)

        def is_whole(output):
            ends = {(topic, int(p)): int(end) for topic, p, end in re.findall(r"^(\S+):(\d+):(\d+)$", output, re.MULTILINE)}
            copied = [(json.loads(key)[1], json.loads(value)) for key, value in re.findall(r"^(\[.*\])\t(\{.*\})$", output, re.MULTILINE)]
            return len(ends) == 27 and ends == {(place["topic"], place["partition"]): last["offset"] + 1 for place, last in copied}

        kafka.create("depot.scans", 24, retention_ms="604800000", retention_bytes="1000000000")
        kafka.create("depot.addresses", 3, cleanup_policy="compact")
        fill(3000)
        run(connect)
        run(start)
        try:
            settle(lambda: len(ours.values("depot.scans")), lambda n: n > 0)
            for round_ in range(6):
                fill(500)
                if round_ == 2:
                    ours.lose_a_node()
            commit("billing", 0)
            commit("audit", 20)
            settle(lambda: run(compare), is_whole)
            settle(lambda: run(check, False), lambda said: said == "The two sides agree.\n")
            settle(lambda: run("turntable consumers"), lambda groups: re.search(r"^billing .* 24 +0$", groups, re.MULTILINE) and re.search(r"^audit .* 24 ", groups, re.MULTILINE))
            log = (tmp_path / "mirror.log").read_text()
        finally:
            run(stop)
            print((tmp_path / "mirror.log").read_text()[-6000:])

        assert "Timeout" not in log, log
        for topic in topics:
            assert ours.read(topic) == kafka.read(topic)
        commit("late", 0)
        assert kafka.tool("kafka-configs.sh", "--alter", "--topic", "depot.scans", "--add-config", "retention.ms=999999999")[0] == 0
        with pytest.raises(subprocess.CalledProcessError) as differing:
            run(check)
        assert {"topic depot.scans has retention.ms=999999999", "group late has a position in depot.scans 23"} < set(differing.value.stdout.splitlines())
        ours.produce("depot.scans", [{"value": "new", "partition": p} for p in range(24)])
        assert [[record[1] for record in records] for records in ours.read("depot.scans", "billing").values()] == [[b"new"]] * 24
        assert all(len(records) >= 21 for records in ours.read("depot.scans", "audit").values())
        listed = {topic["name"]: topic.get("config") for topic in json.loads(run("turntable topic list --json"))["topics"]}
        assert listed["depot.scans"] == {"cleanup.policy": "delete", "retention.ms": "604800000"} and listed["depot.addresses"]["cleanup.policy"] == "compact"
