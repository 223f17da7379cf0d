"""Real consumers in groups, and the tools that look after those. With KAFKA_BROKER_CLASSPATH set, Apache Kafka must pass those that take a server."""

import contextlib
import itertools
import json
import pathlib
import signal
import socket
import subprocess
import threading
import time
from typing import Any

import confluent_kafka
import pytest
from clients import Cluster, Librdkafka, until
from confluent_kafka import (
    ConsumerGroupState,
    ConsumerGroupTopicPartitions,
    TopicPartition,
)
from confluent_kafka.admin import AdminClient
from test_consumers import reading, send, server  # noqa: F401 - a fixture
from test_proxies import closed, ready

CLIENTS = ["java", "librdkafka", "kafka-python"]


def shares(admin: Any, group: str) -> list[int]:
    """Returns how many partitions each member has, or nothing during a rebalance."""
    try:
        described = admin.describe_consumer_groups([group])[group].result()
    except confluent_kafka.KafkaException:  # Kafka has no coordinator at first.
        return []
    return sorted(len(m.assignment.topic_partitions) for m in described.members if described.state == ConsumerGroupState.STABLE)


def test_different_clients_share_a_group(server: Any) -> None:  # noqa: F811
    """kafka-go is left out, since Java's leader can't parse its subscription, with Apache Kafka either."""
    topic, admin = server.create(), AdminClient(Librdkafka.settings(server))
    with contextlib.ExitStack() as stack:
        members = []
        for client, expected in zip(CLIENTS, [[16], [8, 8], [5, 5, 6]], strict=True):
            members.append(stack.enter_context(reading(server, client, topic)))
            until(f"{client} has its share", lambda expected=expected: shares(admin, topic) == expected)
        sent = send(server, topic, 1200)
        until("all has come", lambda: sum(map(len, members)) >= len(sent))
        assert sorted(itertools.chain(*members)) == sorted(sent)


def test_a_group_is_listed_reset_and_deleted(server: Any) -> None:  # noqa: F811
    group = server.create()
    admin: Any = AdminClient(Librdkafka.settings(server))
    offsets = [int(line.split()[1]) for line in send(server, group, 120) if line.startswith("0 ")]

    def listed() -> bool:
        return group in [g.group_id for g in admin.list_consumer_groups().result().valid]

    def positions() -> dict[int, int]:
        return {p.partition: p.offset for p in admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)])[group].result().topic_partitions}

    def reset() -> None:
        done = admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group, [TopicPartition(group, 0, offsets[3])])])[group].result()
        if error := done.topic_partitions[0].error:
            raise confluent_kafka.KafkaException(error)

    consumer: Any = confluent_kafka.Consumer(Librdkafka.settings(server) | {"group.id": group, "auto.offset.reset": "earliest"})
    consumer.subscribe([group])
    assert len(consumer.consume(120, 60)) == 120
    consumer.commit(asynchronous=False)
    assert listed() and len(positions()) == 12 and positions()[0] > offsets[-1]
    with pytest.raises(confluent_kafka.KafkaException, match="NON_EMPTY_GROUP"):
        admin.delete_consumer_groups([group])[group].result()
    with pytest.raises(confluent_kafka.KafkaException, match="UNKNOWN_MEMBER_ID"):
        reset()
    consumer.close()
    reset()
    assert positions()[0] == offsets[3]
    if isinstance(server, Cluster):
        [lags] = [[p["lag_rows"] for p in g["positions"]] for g in server.call("GET", "/v1/consumers")[0]["groups"] if g["name"] == group]
        assert lags[0] == 7 and not any(lags[1:])
    admin.delete_consumer_groups([group])[group].result()
    assert not listed() and not positions()


def test_a_commit_from_outside_lands_whenever_the_group_is_empty(server: Any) -> None:  # noqa: F811
    """A server can't tell when such a commit was sent. So one that is late on an old connection is refused while the group has members, and replaces their offsets afterwards."""
    group = server.create()
    send(server, group, 120)
    settings = Librdkafka.settings(server) | {"group.id": group, "auto.offset.reset": "earliest", "enable.auto.commit": False}
    outsider: Any = confluent_kafka.Consumer(settings)
    member: Any = confluent_kafka.Consumer(settings)

    def commit_from_outside() -> None:
        outsider.commit(offsets=[TopicPartition(group, 0, 0)], asynchronous=False)

    def position() -> Any:
        return outsider.committed([TopicPartition(group, 0)], 60)[0].offset

    commit_from_outside()
    member.subscribe([group])
    assert len(member.consume(120, 120)) == 120
    member.commit(asynchronous=False)
    with pytest.raises(confluent_kafka.KafkaException, match="UNKNOWN_MEMBER_ID"):
        commit_from_outside()
    member.close()
    assert position() > 0
    commit_from_outside()
    assert position() == 0
    outsider.close()


def haproxy(cluster: Any, address: str, path: pathlib.Path) -> "subprocess.Popen[bytes]":
    """Runs deploy/haproxy/haproxy.cfg with other addresses, and without TLS."""
    lines = pathlib.Path("deploy/haproxy/haproxy.cfg").read_text().replace("bind :9092", f"bind {address}").splitlines()
    text = "".join(line.partition(" check-ssl")[0] + "\n" for line in lines)
    for node in cluster.nodes:
        text = text.replace(f"{node['name']}.example.com:9092", f"{node['kafka']} port {node['url'].rpartition(':')[2]}")
    path.write_text(text)
    return subprocess.Popen(["bin/haproxy", "-db", "-f", path])


def test_groups_go_on_behind_the_balancer(tmp_path: pathlib.Path) -> None:
    """Each node is paused and then killed, so each group loses its coordinator. No record may be missed, nor a client left to its timeouts of 30 s and more."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    with Cluster(tmp_path, TURNTABLE_KAFKA_ADVERTISE=address) as cluster, contextlib.ExitStack() as stack:
        stack.callback(stack.enter_context(haproxy(cluster, address, tmp_path / "haproxy.cfg")).kill)
        topics = {client: cluster.create() for client in CLIENTS}
        settings = cluster.settings() | {"bootstrap.servers": address}
        cluster.settings = lambda: settings
        got = {client: stack.enter_context(reading(cluster, client, topic)) for client, topic in topics.items()}
        producer, stop, sent = confluent_kafka.Producer(Librdkafka.settings(cluster) | {"enable.idempotence": True}), threading.Event(), [0]

        def load() -> None:
            while not stop.wait(0.005):
                for topic in topics.values():
                    producer.produce(topic, json.dumps({"n": sent[0]}), partition=sent[0] % 16)
                sent[0] += 1

        def catch_up(after: str, seconds: int) -> None:
            began, wanted, waits = time.monotonic(), set(range(sent[0] + 32)), {}
            while len(waits) < len(got):
                assert time.monotonic() - began < seconds, f"after {after}, only these have gone on: {waits}"
                for client, lines in got.items():
                    if client not in waits and wanted <= {int(line.partition('"n":')[2].partition(",")[0]) for line in lines}:
                        waits[client] = round(time.monotonic() - began, 1)
                time.sleep(0.1)
            print(after, waits)

        threading.Thread(target=load, daemon=True).start()
        stack.callback(stop.set)
        catch_up("the start", 120)
        for index, node in enumerate(cluster.nodes):
            cluster.signal(index, signal.SIGSTOP)
            try:
                catch_up("a pause", 25)
            finally:
                cluster.signal(index, signal.SIGCONT)
            until("the node is back", lambda node=node: ready(node))
            catch_up("its end", 25)
        for index, node in enumerate(cluster.nodes):
            cluster.signal(index, signal.SIGKILL)
            catch_up("a kill", 25)
            until("the node is gone", lambda node=node: closed(node))
            cluster.restart(index)
            until("the node is back", lambda node=node: ready(node))
        groups = cluster.call("GET", "/v1/consumers")[0]["groups"]
        print([(g["name"], g["generation"], len(g["positions"])) for g in groups])
        assert [len(g["members"]) for g in groups] == [1, 1, 1]
