"""librdkafka and Java's producer against real nodes. The rules of each answer are tested in Go."""

import contextlib
import signal
import subprocess
import threading
import time

import confluent_kafka
import pytest
from clients import Cluster, Java, Librdkafka, until

LATENCY = ["--store-latency", "10ms", "--catalog-latency", "5ms"]
CLIENTS = [Librdkafka, Java]
each_client = pytest.mark.parametrize("client", CLIENTS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), *LATENCY) as c:
        yield c


def check(cluster, table, producer):
    """The table must have exactly the acknowledged records, each partition's in order. Returns the errors."""
    producer.close()
    rows = cluster.call("GET", f"/v1/tables/{table}/rows")
    assert sorted(r["n"] for r in rows) == sorted(n for n, error in producer.answers.items() if not error)
    last = {}
    for r in rows:
        assert last.get(r["part"], -1) < r["n"]
        last[r["part"]] = r["n"]
    return {n: error for n, error in producer.answers.items() if error}


@each_client
@pytest.mark.parametrize("compression", ["none", "gzip", "snappy", "lz4", "zstd"])
def test_every_compression(cluster, client, compression):
    table = cluster.create()
    p = client(cluster, table, {"compression.type": compression})
    for i in range(10_000):
        p.send_row(i % 16)
    assert not check(cluster, table, p)


@each_client
def test_a_producer_without_idempotence_keeps_its_order(cluster, client):
    table = cluster.create()
    p = client(cluster, table, {"enable.idempotence": "false", "acks": 1, "batch.size": 500})
    for i in range(5000):
        p.send_row(i % 2)
    assert not check(cluster, table, p)


@each_client
@pytest.mark.parametrize("idempotence", ["true", "false"])
def test_bad_records_become_rejects_and_fail_no_batch(cluster, client, idempotence):
    table = cluster.create()
    p = client(cluster, table, {"batch.size": 500, "enable.idempotence": idempotence})
    bad = {0, 700, 730, 1501}
    for i in range(2000):
        p.send_row(i % 2, i in bad)
    until("all is answered", lambda: len(p.answers) == p.sent, 15)  # no batch waits out its 20 s for one that has failed
    assert not any(p.answers.values())
    p.answers |= dict.fromkeys(bad, "no row")
    check(cluster, table, p)
    rejects = cluster.call("GET", f"/v1/tables/{table}/rejects")
    assert len(rejects) == len(bad) and all('column "n"' in r["error"] for r in rejects)


def test_exactly_once_and_in_order_through_a_kill_and_a_pause(tmp_path):
    with Cluster(tmp_path, "--nodes", "4", *LATENCY) as cluster:
        tables = [cluster.create() for _ in CLIENTS]
        # Either client would wait 30 s for a paused node.
        producers = [Librdkafka(cluster, tables[0], {"socket.timeout.ms": 3000, "request.timeout.ms": 3000}),
                     Java(cluster, tables[1], {"request.timeout.ms": 3000})]
        stop = threading.Event()

        def load():
            while not stop.wait(0.005):
                for p in producers:
                    for partition in range(16):
                        p.send_row(partition)

        def caught_up():
            for p, sent in [(p, p.sent) for p in producers]:
                until("every partition goes on", lambda: all(n in p.answers for n in range(sent - 1, sent - 17, -1)), 30)

        sender = threading.Thread(target=load, daemon=True)
        sender.start()
        for node, fault in [(1, signal.SIGKILL), (2, signal.SIGSTOP), (3, signal.SIGTERM)]:
            time.sleep(1.5)
            cluster.signal(node, fault)
            time.sleep(0.5)
            try:
                caught_up()  # while the node is still away
            finally:
                if fault == signal.SIGSTOP:
                    cluster.signal(node, signal.SIGCONT)  # it now reads the batches that were given up
            if fault == signal.SIGKILL:
                cluster.restart(node)
        stop.set()
        sender.join()
        for table, p in zip(tables, producers):
            assert not check(cluster, table, p)


def test_a_producer_goes_on_after_its_streams_have_expired(tmp_path):
    with Cluster(tmp_path, "--nodes", "1", TURNTABLE_EPOCH_LENGTH="100ms") as cluster:
        tables = [cluster.create() for _ in CLIENTS]
        producers = [client(cluster, table) for client, table in zip(CLIENTS, tables)]
        for round in range(2):
            time.sleep(6 * round)  # names are kept for 34 epochs
            for p in producers:
                for i in range(3000):
                    p.send_row(i % (2 + round))
                p.flush()
        for table, p in zip(tables, producers):
            assert not check(cluster, table, p)


def test_tls(tmp_path):
    with Cluster(tmp_path / "cluster", "--nodes", "1") as cluster:
        tables = [cluster.create() for _ in CLIENTS]
        pair = ["--tls-cert", tmp_path / "cert.pem", "--tls-key", tmp_path / "key.pem"]
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1",
                        "-out", pair[1], "-keyout", pair[3]], check=True, capture_output=True)
        cluster.signal(0, signal.SIGKILL)
        time.sleep(0.5)
        cluster.restart(0, *pair)
        secure = {"security.protocol": "SASL_SSL"}
        for p in [Librdkafka(cluster, tables[0], secure | {"ssl.ca.location": str(pair[1])}),
                  Java(cluster, tables[1], secure | {"ssl.truststore.type": "PEM", "ssl.truststore.location": pair[1]})]:
            for i in range(5000):
                p.send_row(i % 16)
            p.close()
            assert not any(p.answers.values())


@each_client
def test_a_token_for_other_tables_is_refused(cluster, client):
    table = cluster.create()
    token = cluster.call("POST", "/v1/tokens", {"name": table, "right": "append", "tables": ["other"]})[0]["token"]
    p = client(cluster, table, token=token)
    p.send_row(0)
    assert "authorization" in check(cluster, table, p)[0].lower()


def test_a_wrong_token_is_told_why(cluster):
    table = cluster.create()
    p = Java(cluster, table, token="wrong")
    p.send_row(0)
    assert "must be a Turntable token" in check(cluster, table, p)[0]


@contextlib.contextmanager
def steady_load(producers, bad=lambda n: False):
    stop = threading.Event()

    def load():
        while not stop.wait(0.005):
            for p in producers:
                for partition in range(16):
                    p.send_row(partition, bad(p.sent))

    sender = threading.Thread(target=load, daemon=True)
    sender.start()
    try:
        yield
    finally:
        stop.set()
        sender.join()
        for p in producers:
            p.close()


def pause(cluster, node, seconds):
    cluster.signal(node, signal.SIGSTOP)
    time.sleep(seconds)
    cluster.signal(node, signal.SIGCONT)


def test_bad_records_double_nothing_while_answers_are_lost(tmp_path):
    """When a bad record failed its batch, librdkafka renumbered the batches that the paused node had landed."""
    with Cluster(tmp_path, *LATENCY) as cluster:
        table = cluster.create()
        p = Librdkafka(cluster, table, {"socket.timeout.ms": 1000, "request.timeout.ms": 1000})
        with steady_load([p], lambda n: n % 501 == 500):
            for node in [1, 2, 1, 2]:
                time.sleep(2)
                pause(cluster, node, 2)
        assert not any(p.answers.values())
        assert sorted(r["n"] for r in cluster.call("GET", f"/v1/tables/{table}/rows")) == [n for n in range(p.sent) if n % 501 != 500]
        assert len(cluster.call("GET", f"/v1/tables/{table}/rejects")) == p.sent // 501


@each_client
def test_each_record_lands_in_one_table_while_the_name_passes_on_and_answers_are_lost(tmp_path, client):
    with Cluster(tmp_path, *LATENCY) as cluster:
        topic, *others = tables = [cluster.create() for _ in range(3)]
        p = client(cluster, topic, {"request.timeout.ms": 1000} | ({"socket.timeout.ms": 1000} if client is Librdkafka else {}))
        with steady_load([p]):
            for node, other in enumerate(others, 1):
                time.sleep(2)
                pausing = threading.Thread(target=pause, args=(cluster, node, 3))
                pausing.start()
                for old, new in [(topic, "aside"), (other, topic), ("aside", other)]:
                    cluster.call("PATCH", "/v1/tables/" + old, {"name": new})
                pausing.join()
            time.sleep(1)
        assert not any(p.answers.values())
        assert sorted(r["n"] for t in tables for r in cluster.call("GET", f"/v1/tables/{t}/rows")) == list(range(p.sent))
