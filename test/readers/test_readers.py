"""PyIceberg, DuckDB, Spark and ClickHouse read a real cluster, and must get every row exactly. Run with `make test-readers`."""

import concurrent.futures
import datetime
import hashlib
import itertools
import json
import os
import threading
import time

import pytest

import engines
import local
import values

EPOCH_SECONDS = 1  # so that compaction and garbage collection happen while the tests run
GRACE_EPOCHS = 42  # archive.GraceEpochs
names = (f"t{i}" for i in itertools.count())
pytestmark = pytest.mark.xdist_group("readers")  # so that they share one cluster, which ages meanwhile


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    os.environ["TURNTABLE_EPOCH_LENGTH"] = f"{EPOCH_SECONDS}s"
    with local.up(tmp_path_factory.mktemp("cluster"), 0) as running:
        yield running


@pytest.fixture(scope="session", params=engines.ALL)
def engine(request, cluster):
    return request.param(cluster.token_only(), cluster.urls[0])


class Table:
    """A table that is written through other nodes than the one which the engines ask."""

    def __init__(self, cluster, columns=values.COLUMNS):
        self.name, self.rows = next(names), []
        self.node, self.watcher = cluster.node(1), cluster.node(2)
        self.node.create(self.name, columns)

    def append(self, count, **more):
        rows = [values.row(len(self.rows) + i) | more for i in range(count)]
        version = self.node.append(self.name, values.ndjson(rows))
        self.rows += rows
        return version

    def kinds(self):
        history = self.watcher.call("GET", f"/v1/tables/{self.name}/versions")
        return [json.loads(line)["kind"] for line in history.splitlines()]

    def wait_until_checkpointed(self):
        wait_until(lambda: self.kinds()[-1] == "checkpoint", "the tail was compacted")


def wait_until(done, what, seconds=60):
    deadline = time.monotonic() + seconds
    while not done():
        assert time.monotonic() < deadline, f"{seconds} s went by before {what}"
        time.sleep(0.2)


@pytest.fixture(scope="session", autouse=True)
def idle(cluster):
    """A table that is loaded once at the start, and then left alone. Also where that load's metadata was."""
    table = Table(cluster)
    table.append(10)
    return table, table.node.load(table.name)["metadata-location"]


@pytest.fixture(scope="session", autouse=True)
def staged(cluster):
    """Files that an engine stages at the start, for a table that never comes to be. XML cannot spell the second's name."""
    store, folder = local.file_system(cluster.with_engine_keys().store), f"{cluster.store['bucket']}/staging/999999/{'0' * 24}"
    paths = [f"{folder}/a+b %41.parquet", f"{folder}/\uffff"]
    for path in paths:
        store.open_output_stream(path).close()
    assert all(f.is_file for f in store.get_file_info(paths))
    return paths


def test_every_type_right_after_each_acknowledgment(cluster, engine):
    table = Table(cluster)
    for count in (6, 1, 300):
        table.append(count)
        assert values.rows_of(engine.read(table.name)) == table.rows
    table.wait_until_checkpointed()
    assert values.rows_of(engine.read(table.name)) == table.rows


def test_pages_that_are_compressed_without_a_search(cluster, engine):
    """Values of one width get zstd frames of our own making (rows/regular.go). Each engine has its own decoder."""
    table = Table(cluster, [{"name": "n", "type": "long"}, {"name": "code", "type": "string"}, {"name": "digest", "type": "string"}])
    digests = [hashlib.sha1(b"%d" % i).hexdigest() for i in range(9000)]
    rows = [{"n": int(d[:10], 16), "code": f"HG{d[10:19]}", "digest": d if d[0] != "0" else None} for d in digests]
    table.node.append(table.name, values.ndjson(rows))
    assert sorted(engine.read(table.name).to_pylist(), key=lambda r: r["n"]) == sorted(rows, key=lambda r: r["n"])


def test_while_writes_and_compactions_run(cluster, engine):
    table, stop, batch = Table(cluster), threading.Event(), 3

    def write():
        while not stop.wait(0.005):
            table.append(batch)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        writer = pool.submit(write)
        reads, deadline = [], time.monotonic() + 120
        try:
            while len(reads) < 8 or table.kinds().count("checkpoint") < 3:
                assert time.monotonic() < deadline, "too few checkpoints to prove anything"
                reads.append((len(table.rows), engine.read(table.name)))
        finally:
            stop.set()
        writer.result()
    for acknowledged, arrow in reads:
        assert arrow.num_rows >= acknowledged and arrow.num_rows % batch == 0
        assert values.rows_of(arrow) == table.rows[:arrow.num_rows]


def test_statistics_hide_no_row(cluster, engine):
    table = Table(cluster)
    for _ in range(4):
        table.append(4)
        table.node.load(table.name)  # which makes each write a file of its own
    for name, (kind, *_) in values.KINDS.items():
        nulls = [r for r in table.rows if r[name] is None]
        assert values.rows_of(engine.read(table.name, f"{name} IS NULL")) == nulls
        if kind in ("binary", "boolean", "float", "double"):
            continue  # The engines agree on no spelling of these.
        value = next(r[name] for r in table.rows[8:] if r[name] is not None)
        where = f"{name} = '{value.isoformat() if hasattr(value, 'isoformat') else value}'"
        if isinstance(engine, engines.ClickHouse):  # It takes no offset, and a long unquoted number for a double.
            where = where.replace("+00:00", "")
        elif kind.startswith(("decimal", "int", "long")):
            where = f"{name} = {value}"
        assert values.rows_of(engine.read(table.name, where)) == [r for r in table.rows if r[name] == value], where


def test_json_and_rescued_fields_are_strings(cluster, engine):
    table = Table(cluster, [{"name": "n", "type": "long"}, {"name": "doc", "type": "json"}, {"name": "extra", "type": "json"}])
    table.node.call("PATCH", f"/v1/tables/{table.name}", b'{"rescue": "extra"}')
    docs = ['{"a":[1.10,{"b":null}],"ü":123456789012345678901234567890}', '"text"', "7", "[" * 256 + "]" * 256]
    lines = [f'{{"n": {n}, "doc": {doc}}}' for n, doc in enumerate(docs)] + ['{"n": 4, "doc": null, "volts": 3.30}']
    table.node.append(table.name, "\n".join(lines).encode())
    rows = [{"n": n, "doc": doc, "extra": None} for n, doc in enumerate(docs)] + [{"n": 4, "doc": None, "extra": '{"volts":3.30}'}]
    assert values.rows_of(engine.read(table.name)) == rows
    table.wait_until_checkpointed()
    assert values.rows_of(engine.read(table.name)) == rows
    assert values.rows_of(engine.read(table.name, "doc = '7'")) == rows[2:3]
    assert values.rows_of(engine.read(table.name, "extra IS NOT NULL")) == rows[4:]


def test_time_travel(cluster, engine):
    table = Table(cluster)
    table.append(5)
    version, rows = table.node.load(table.name)["metadata"]["current-snapshot-id"], list(table.rows)
    table.append(5)
    table.wait_until_checkpointed()
    assert values.rows_of(engine.read(table.name, version=version)) == rows
    assert values.rows_of(engine.read(table.name)) == table.rows


def test_an_empty_table_and_added_columns(cluster, engine):
    table = Table(cluster)
    empty = engine.read(table.name)
    assert (values.rows_of(empty), empty.column_names) == ([], [c["name"] for c in values.COLUMNS])
    assert table.name in engine.tables()
    table.append(5)
    table.wait_until_checkpointed()
    table.node.call("POST", f"/v1/tables/{table.name}/columns", json.dumps({"name": "late note", "type": "string"}))
    table.rows = [r | {"late note": None} for r in table.rows]
    assert values.rows_of(engine.read(table.name)) == table.rows
    table.append(5, **{"late note": "left at the gate"})
    assert values.rows_of(engine.read(table.name)) == table.rows


def test_a_commit_is_refused(cluster, engine):
    table = Table(cluster, [{"name": "n", "type": "long"}])
    with pytest.raises(Exception, match="read-only|does not support endpoint"):
        type(engine)(cluster, cluster.urls[0]).insert(table.name)  # with keys that let it get as far as the catalog
    assert table.kinds() == [] and engine.read(table.name).num_rows == 0


def test_spark_reads_the_history_and_travels_by_time(cluster):
    table, spark = Table(cluster), engines.Spark(cluster.token_only(), cluster.urls[0])
    table.append(5)
    first = table.node.load(table.name)["metadata"]["current-snapshot-id"]
    between = datetime.datetime.now(datetime.timezone.utc)
    time.sleep(0.01)
    table.append(5)
    history = spark.read(f"{table.name}.history").to_pylist()
    assert history[0]["snapshot_id"] == history[1]["parent_id"] == first and all(h["is_current_ancestor"] for h in history)
    assert values.rows_of(spark.read(f"{table.name} TIMESTAMP AS OF '{between}'")) == table.rows[:5]


def test_no_lasting_key_is_handed_out(cluster):
    node = cluster.node(0)
    asking = {"X-Iceberg-Access-Delegation": "vended-credentials"}
    for path in ("config", f"namespaces/default/tables/{Table(cluster).name}"):
        answer = node.call("GET", f"/iceberg/v1/{path}", headers=asking).decode()
        assert cluster.store["secret_key"] not in answer and cluster.store["engine_secret_key"] not in answer


def test_statistics_prune_files(cluster):
    table = Table(cluster)
    for _ in range(3):
        table.append(10)
        table.node.load(table.name)
    loaded = engines.PyIceberg(cluster, cluster.urls[0]).catalog.load_table(f"default.{table.name}")
    assert not list(loaded.scan("n >= 30").plan_files()) and len(list(loaded.scan("n = 15").plan_files())) == 1


def test_a_table_left_idle_until_its_metadata_is_deleted(cluster, idle):
    table, location = idle
    store = local.file_system(cluster.store)
    wait_until(lambda: not store.get_file_info(location.removeprefix("s3://")).is_file, "old metadata was deleted",
               seconds=4 * GRACE_EPOCHS * EPOCH_SECONDS)
    assert values.rows_of(engines.DuckDB(cluster, cluster.urls[0]).read(table.name)) == table.rows


def test_staged_files_are_deleted(cluster, staged):
    store = local.file_system(cluster.store)
    wait_until(lambda: not any(f.is_file for f in store.get_file_info(staged)), "they were deleted", seconds=4 * GRACE_EPOCHS * EPOCH_SECONDS)


def test_altered_columns_and_tables(cluster, engine):
    """Each step leaves files that were written under other names and types."""
    table = Table(cluster, [{"name": name, "type": kind, "required": False} for name, kind in
                            [("a", "int"), ("b", "int"), ("f", "float"), ("d", "decimal(5,2)"), ("gone", "string")]])
    node, path, want = table.node, f"/v1/tables/{table.name}", []

    def write(**row):
        node.append(table.name, json.dumps(row))
        want.append(row)
        check()

    def check():
        names = [c["name"] for c in json.loads(node.call("GET", path))["columns"]]
        arrow = engine.read(table.name)
        assert arrow.column_names == names
        assert sorted(repr([v if v is None else str(v) for v in row.values()]) for row in arrow.to_pylist()) == \
            sorted(repr([row.get(name) and str(row[name]) for name in names]) for row in want)

    def rename(old, new):
        node.call("PATCH", f"{path}/columns/{old}", json.dumps({"name": new}))
        for row in want:
            row[new] = row.pop(old, None)

    write(a=-1, b=2, f=0.5, d="-1.25", gone="old")
    for old, new in [("a", "t"), ("b", "a"), ("t", "b")]:
        rename(old, new)
    check()
    write(a=3, b=4, f=1.5, d="2.25", gone="older")
    for column, kind in [("b", "long"), ("f", "double"), ("d", "decimal(25,2)")]:
        node.call("PATCH", f"{path}/columns/{column}", json.dumps({"type": kind}))
    write(a=5, b=5_000_000_000, f=0.1, d="12345678901234567890.25")
    node.call("DELETE", f"{path}/columns/gone")
    node.call("POST", f"{path}/columns", json.dumps({"name": "gone", "type": "long"}))
    for row in want:
        row.pop("gone", None)
    check()
    write(a=7, gone=8)
    assert [engine.read(table.name, where).num_rows for where in ["b < 0", "b > 4", "a = 2", "f > 1", "gone is null"]] == [1, 1, 1, 1, 3]

    node.call("PATCH", path, json.dumps({"name": table.name + "_moved"}))
    table.name += "_moved"
    path += "_moved"
    check()
    node.call("DELETE", path)
    node.create(table.name, [{"name": "other", "type": "long", "required": False}])
    want.clear()
    write(other=1)
