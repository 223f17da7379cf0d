"""Real producers' keys, headers, timestamps and partitions come back with their rows and rejects."""

import base64
import datetime
import pathlib
from typing import Any

import confluent_kafka
import pytest
from clients import Cluster, Java, Librdkafka, until

COUNT = 3000
COLUMNS = "_turntable_key,_turntable_headers,_turntable_timestamp,_turntable_partition"


def described(n: int) -> dict[str, Any]:
    """Client.java sends the same."""
    return {"key": None if n % 5 == 0 else f"key-{n}".encode(), "value": f"bad {n}" if n % 10 == 3 else f'{{"n":{n}}}',
            "headers": [("trace", f"t{n}".encode()), ("trace", None)] if n % 2 == 0 else [], "timestamp": 1_800_000_000_000 - 7 * n}


def as_read(n: int, partition: int) -> dict[str, Any]:
    def text(value: bytes | None) -> str | None:
        return None if value is None else base64.b64encode(value).decode()

    record = described(n)
    time = datetime.datetime(1970, 1, 1, tzinfo=datetime.timezone.utc) + datetime.timedelta(milliseconds=record["timestamp"])
    return {"_turntable_key": text(record["key"]), "_turntable_headers": [{"key": key, "value": text(value)} for key, value in record["headers"]],
            "_turntable_timestamp": time.strftime("%Y-%m-%dT%H:%M:%S.%fZ"), "_turntable_partition": partition}


def send_with_librdkafka(cluster: Cluster, table: str) -> dict[int, int]:
    producer, told = confluent_kafka.Producer(Librdkafka.settings(cluster) | {"enable.idempotence": True, "compression.type": "lz4"}), {}
    for n in range(COUNT):
        producer.produce(table, **described(n), on_delivery=lambda error, message, n=n: told.update({n: error or message.partition()}))
    assert producer.flush(60) == 0
    return told


def send_with_java(cluster: Cluster, table: str) -> dict[int, int]:
    printed, _ = Java.start(cluster, "keyed", table).communicate(f"{COUNT}\n", 120)
    return {int(n): int(partition) for n, partition in map(str.split, printed.splitlines())}


@pytest.mark.parametrize("send", [send_with_librdkafka, send_with_java])
def test_records_keep_the_rest(tmp_path: pathlib.Path, send: Any) -> None:
    with Cluster(tmp_path, TURNTABLE_EPOCH_LENGTH="1s") as cluster:
        table = cluster.create("n:long")
        told, path = send(cluster, table), f"/v1/tables/{table}"
        assert len(told) == COUNT and len(set(told.values())) == 16

        def check() -> None:
            found = [(row.pop("n"), row) for row in cluster.call("GET", f"{path}/rows?columns=n,{COLUMNS}")]
            found += [(int(base64.b64decode(reject.pop("record"))[4:]), reject) for reject in cluster.call("GET", f"{path}/rejects?columns=record,{COLUMNS}")]
            assert sorted(found, key=lambda pair: pair[0]) == [(n, as_read(n, told[n])) for n in range(COUNT)]
            assert cluster.call("GET", f"{path}/rows?where=n.eq.1") == [{"n": 1}]

        check()
        until("there is a checkpoint", lambda: any(version["kind"] == "checkpoint" for version in cluster.call("GET", f"{path}/versions")))
        check()
