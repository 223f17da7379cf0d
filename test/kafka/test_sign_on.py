"""Java's and librdkafka's producers and consumers get JWTs from an issuer by themselves, and go on while those expire."""

import json
import threading
import time
from collections.abc import Iterator
from typing import Any

import confluent_kafka
import mock_issuer
import pytest
from clients import Cluster, Java, Librdkafka, until

LIFE = 12
RULES: list[dict[str, object]] = [
    {"claim": "scope", "has": "depot", "right": "append", "where": {"column": "depot", "claim": "sub"}},
    {"claim": "scope", "has": "analyst", "right": "read"},
]


@pytest.fixture(scope="module")
def issuer(tmp_path_factory: pytest.TempPathFactory) -> Iterator[mock_issuer.Issuer]:
    with mock_issuer.running(tmp_path_factory.mktemp("issuer"), LIFE, RULES) as running:
        yield running


@pytest.fixture(scope="module")
def cluster(issuer: mock_issuer.Issuer, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Any]:
    with Cluster(tmp_path_factory.mktemp("cluster"), **issuer.node_settings) as running:
        yield running


def settings(client: type, issuer: mock_issuer.Issuer) -> dict[str, str]:
    common = {"sasl.mechanism": "OAUTHBEARER", "sasl.oauthbearer.token.endpoint.url": issuer.token_url, "sasl.oauthbearer.scope": "depot"}
    if client is Librdkafka:
        return common | {"sasl.oauthbearer.method": "oidc", "sasl.oauthbearer.client.id": "york", "sasl.oauthbearer.client.secret": mock_issuer.SECRET}
    return common | {
        "sasl.jaas.config": "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;",
        "sasl.login.callback.handler.class": "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler",
        "sasl.oauthbearer.client.credentials.client.id": "york",
        "sasl.oauthbearer.client.credentials.client.secret": mock_issuer.SECRET,
        "sasl.login.refresh.window.factor": "0.5",  # The default would leave a busy machine only two seconds.
    }


@pytest.mark.parametrize("client", [Java, Librdkafka])
def test_a_producer_keeps_its_id_and_its_order_across_renewals(cluster: Any, issuer: mock_issuer.Issuer, client: type, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("JAVA_TOOL_OPTIONS", "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + issuer.token_url)
    table = cluster.create("n:long depot:string _turntable_writer:string")
    p = client(cluster, table, settings(client, issuer))

    def send(depot: str) -> None:
        p.send(p.sent % 4, json.dumps({"n": p.sent, "depot": depot}))

    send("york")
    p.flush()
    granted, end = issuer.granted(), time.monotonic() + 2 * LIFE
    while time.monotonic() < end or issuer.granted() < granted + 2:
        send("york")
        time.sleep(0.005)
    p.flush()
    assert not any(p.answers.values())
    writes = [write for version in cluster.call("GET", f"/v1/tables/{table}/versions") for write in version.get("writes", [])]
    assert len({write["key"].split("/")[0] for write in writes}) == 4, "each partition has one stream, of one producer id"

    refused = p.sent
    for depot in ("leeds", "york"):
        send(depot)
        p.flush()
    p.close()
    assert [n for n, error in p.answers.items() if error] == [refused]
    assert "invalidrecord" in p.answers[refused].lower().replace("_", "")
    rows = cluster.call("GET", f"/v1/tables/{table}/rows")
    assert {(row["depot"], row["_turntable_writer"]) for row in rows} == {("york", "oidc:york")}
    for partition in range(4):
        assert [row["n"] for row in rows if row["n"] % 4 == partition] == [n for n in range(partition, p.sent, 4) if n != refused]


def test_a_group_of_both_clients_gets_every_record_across_renewals(cluster: Any, issuer: mock_issuer.Issuer, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("JAVA_TOOL_OPTIONS", "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + issuer.token_url)
    table = cluster.create("n:long")
    member = {"group.id": table, "auto.offset.reset": "earliest", "sasl.oauthbearer.scope": "analyst"}
    java = Java.start(cluster, "consume", table, settings(Java, issuer) | member)
    other: Any = confluent_kafka.Consumer(Librdkafka.settings(cluster) | settings(Librdkafka, issuer) | member)
    producer: Any = confluent_kafka.Producer(Librdkafka.settings(cluster) | {"enable.idempotence": True})
    lines: list[str] = []
    values: list[bytes] = []
    shares: list[int] = []
    sent = 0

    def poll() -> None:
        for record in other.consume(100, 0.05):
            assert not record.error(), record.error()
            values.append(record.value())

    def all_have_come() -> bool:
        poll()
        return len({json.loads(value)["n"] for value in [*values, *(line.split()[3] for line in lines[:])]}) == sent

    try:
        threading.Thread(target=lambda: lines.extend(java.stdout), daemon=True).start()
        other.subscribe([table], on_assign=lambda _, partitions: shares.append(len(partitions)))
        until("they share the partitions", lambda: all_have_come() and shares[-1:] == [8])
        granted, end = issuer.granted(), time.monotonic() + 2 * LIFE
        while time.monotonic() < end or issuer.granted() < granted + 4:
            producer.produce(table, f'{{"n":{sent}}}', partition=sent % 16)
            sent += 1
            poll()
        assert producer.flush(60) == 0
        until("all has come", all_have_come)
        assert lines and values and java.poll() is None
    finally:
        java.kill()
        java.wait()
        other.close()
