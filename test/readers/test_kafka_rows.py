"""Data files with rows from Kafka have columns that are not the table's. Engines must pass over them."""

import base64
import json
import pathlib
import socket
import struct
import time
from collections.abc import Iterator

import engines
import local
import pytest
import writers
from test_statements import cluster_with

pytestmark = pytest.mark.xdist_group("kafka_rows")
NOT_WRITTEN_YET = (6, 19)  # NOT_LEADER_OR_FOLLOWER and NOT_ENOUGH_REPLICAS
Row = tuple[int, int, int | None]
OLD, NEW, BY_HTTP = [(n, n % 3, None if n == 4 else 10 * n) for n in range(1, 7)], [(7, 1, 70), (8, 2, 80)], [(9, 0, 90)]


@pytest.fixture(scope="module")
def directory(tmp_path_factory: pytest.TempPathFactory) -> pathlib.Path:
    return tmp_path_factory.mktemp("kafka_rows")


@pytest.fixture(scope="module")
def cluster(directory: pathlib.Path) -> Iterator[local.Cluster]:
    yield from cluster_with(directory, "3s")


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def batch_of(rows: list[Row]) -> bytes:
    """Each record has a key and a header."""
    def sized(short: bytes) -> bytes:
        assert len(short) < 64
        return bytes([2 * len(short)]) + short

    values = {row[0]: json.dumps(dict(zip(writers.ARROW.names, row))).encode() for row in rows}
    records = b"".join(sized(b"\0\0\0" + sized(b"k%d" % n) + sized(value) + b"\2" + sized(b"h") + sized(b"v")) for n, value in values.items())
    checked = struct.pack(">hiqqqhii", 0, len(rows) - 1, 0, 0, -1, -1, -1, len(rows)) + records
    return struct.pack(">qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked


def produce(directory: pathlib.Path, table: str, rows: list[Row]) -> None:
    """The engines' environment has no Kafka client."""
    described, batch = json.loads((directory / "cluster.json").read_text()), batch_of(rows)
    host, _, port = next(p["kafka"] for p in described["processes"] if p["role"] == "node").rpartition(":")
    with socket.create_connection((host, int(port)), timeout=90) as link, link.makefile("rb") as answers:
        def ask(key: int, version: int, body: bytes) -> bytes:
            link.sendall(struct.pack(">ihhih", len(body) + 10, key, version, 1, -1) + body)
            return answers.read(int.from_bytes(answers.read(4), "big"))[4:]

        password = b"\0any\0" + described["token"].encode()
        ask(17, 1, struct.pack(">h", 5) + b"PLAIN")
        ask(36, 0, struct.pack(">i", len(password)) + password)
        request = struct.pack(">hhiih", -1, -1, 60000, 1, len(table)) + table.encode() + struct.pack(">iii", 1, 0, len(batch)) + batch
        for _ in range(100):
            if (code := struct.unpack_from(">h", ask(0, 8, request), 14 + len(table))[0]) not in NOT_WRITTEN_YET:
                break
            time.sleep(0.2)
        assert code == 0


@pytest.fixture(scope="module")
def tables(cluster: local.Cluster, directory: pathlib.Path) -> list[str]:
    """One for the readers, one that is altered, and one for each writer. Each has OLD in a data file."""
    node, names = cluster.node(0), ["for_readers", "altered", *(f"for_{kind.__name__.lower()}" for kind in writers.ALL)]
    for table in names:
        node.create(table, writers.COLUMNS)
        writers.choose(node, table, writers.SNAPSHOT)
        produce(directory, table, OLD)
    deadline = time.monotonic() + 120
    while not all(b"checkpoint" in node.call("GET", f"/v1/tables/{table}/versions") for table in names):
        assert time.monotonic() < deadline
        time.sleep(0.2)
    for table in names:
        produce(directory, table, NEW)
        writers.append(node, table, BY_HTTP)
    for name in ("key", "value"):  # The fields of a header have these names too.
        node.call("POST", "/v1/tables/altered/columns", json.dumps({"name": name, "type": "string"}))
    node.call("PATCH", "/v1/tables/altered/columns/lane", json.dumps({"name": "element"}))
    node.call("DELETE", "/v1/tables/altered/rows?where=n.eq.3")
    return names


@pytest.mark.parametrize("kind", [*engines.ALL, engines.Polars])
def test_engines_read_only_the_tables_columns(cluster: local.Cluster, tables: list[str], kind: type) -> None:
    engine = kind(cluster.token_only(), cluster.urls[1])
    for where, want in {"true": OLD + NEW + BY_HTTP, "v > 55": OLD[5:] + NEW + BY_HTTP, "v IS NULL": OLD[3:4], "n = 2": OLD[1:2]}.items():
        got = engine.read(tables[0], where)
        assert got.column_names == writers.ARROW.names
        assert sorted(tuple(row.values()) for row in got.to_pylist()) == want, where
    want_altered = [{"n": n, "element": lane, "v": v, "key": None, "value": None} for n, lane, v in OLD + NEW + BY_HTTP if n != 3]
    assert sorted(engine.read(tables[1]).to_pylist(), key=lambda row: row["n"]) == want_altered


@pytest.mark.parametrize("kind", writers.ALL)
def test_rows_that_a_statement_spares_keep_their_keys(cluster: local.Cluster, tables: list[str], kind: type) -> None:
    table, engine = tables[2 + writers.ALL.index(kind)], kind(cluster, cluster.urls[1])
    engine.delete(table, "n = 2")
    writers.choose(cluster.node(0), table, writers.updatable_by(kind))
    engine.update(table, "n = 5", 1)
    rows = map(json.loads, cluster.node(0).call("GET", f"/v1/tables/{table}/rows?columns=n,v,_turntable_key").splitlines())
    want = {n: (v, base64.b64encode(b"k%d" % n).decode()) for n, _, v in OLD + NEW if n != 2} | {5: (51, None), 9: (90, None)}
    assert {row["n"]: (row["v"], row["_turntable_key"]) for row in rows} == want
    assert engine.select(table) == writers.rows_in(cluster.node(0), table)
