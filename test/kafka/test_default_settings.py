"""Each common client, with its default settings and an append token, sends 2,000 records of which one is bad."""

import base64
import contextlib
import json
import os
import pathlib
import subprocess

import kafka
import pytest
from clients import Cluster, Java, Librdkafka, until

HERE, TOOLS = pathlib.Path(__file__).parent, pathlib.Path(__file__).parents[2] / ".venv-kafka"
COUNT, BAD = 2000, 700
NUMBERS = ["0.5" if n == BAD else str(n) for n in range(COUNT)]
VALUES = [f'{{"n": {n}}}' for n in NUMBERS]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as c:
        yield c


@contextlib.contextmanager
def driven(client, cluster, table, token, _):
    p = client(cluster, table, token=token)
    for n, value in enumerate(VALUES):
        p.send(n % 16, value)
    p.close()
    assert not any(p.answers.values())
    yield


@contextlib.contextmanager
def program(command, options, cluster, table, token, _):
    subprocess.run([*command, cluster.nodes[0]["kafka"], table, token, *options], input="\n".join(VALUES), text=True, check=True,
                   timeout=60, env=os.environ | {"NODE_PATH": str(TOOLS / "node_modules")})
    yield


@contextlib.contextmanager
def kafka_python(cluster, table, token, _):
    p = kafka.KafkaProducer(bootstrap_servers=cluster.nodes[0]["kafka"], security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN",
                            sasl_plain_username="any", sasl_plain_password=token)
    for start in range(0, COUNT, 100):  # so that some are sent after the bad one was answered
        for answer in [p.send(table, value.encode()) for value in VALUES[start:start + 100]]:
            answer.get(60)
    p.close()
    yield


@contextlib.contextmanager
def rsyslog(cluster, table, token, directory):
    (directory / "input").write_text("\n".join(NUMBERS) + "\n")
    env = {"INPUT": str(directory / "input"), "BROKER": cluster.nodes[0]["kafka"], "TOPIC": table, "PASSWORD": "sasl.password=" + token}
    root = TOOLS / "rsyslog"
    command = [root / "usr/sbin/rsyslogd", "-n", "-iNONE", "-f", HERE / "rsyslog.conf", "-M", next(root.glob("usr/lib/*/rsyslog"))]
    with subprocess.Popen(command, env=env, cwd=directory) as daemon:
        try:
            yield
        finally:
            daemon.terminate()


CLIENTS = {
    "librdkafka": (driven, Librdkafka), "java": (driven, Java), "kafka-python": (kafka_python,), "rsyslog": (rsyslog,),
    "kafka-go": (program, [TOOLS / "bin/kafkago"], []),
    "kafkajs": (program, ["node", HERE / "kafkajs.js"], []),
    "idempotent-kafkajs": (program, ["node", HERE / "kafkajs.js"], ["idempotent"]),
}


@pytest.mark.parametrize("client", CLIENTS)
def test_a_bad_record_is_kept_and_every_other_lands_once(cluster, client, tmp_path):
    table = cluster.create()
    token = cluster.call("POST", "/v1/tokens", {"name": table, "right": "append", "tables": [table]})[0]["token"]

    def read(what):
        return cluster.call("GET", f"/v1/tables/{table}/{what}")

    send, *arguments = CLIENTS[client]
    with send(*arguments, cluster, table, token, tmp_path):
        # rsyslog tells nobody, and kafka-go by default does not wait for answers.
        until("all has landed", lambda: len(read("rows")) + len(read("rejects")) >= COUNT)
    assert sorted(r["n"] for r in read("rows")) == [n for n in range(COUNT) if n != BAD]
    assert [json.loads(base64.b64decode(r["record"])) for r in read("rejects")] == [{"n": 0.5}]
