"""Published snapshots: they outlast garbage collection and the nodes, but not erasure."""

import contextlib
import datetime
import hashlib
import itertools
import json
import os
import signal
import time
import zlib

import engines
import local
import pyarrow.fs
import pyarrow.parquet
import pytest
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import NoSuchTableError
from pyiceberg.table import StaticTable
from test_readers import wait_until
from test_reference import reference_server

pytestmark = pytest.mark.xdist_group("published")
EPOCH, EVERY, PATIENCE = 0.25, 1, 240  # seconds
serial = itertools.count()


@contextlib.contextmanager
def running(directory, **flags):
    with pytest.MonkeyPatch.context() as patch:
        for flag, value in {"epoch_length": f"{EPOCH}s", **flags}.items():
            patch.setenv(f"TURNTABLE_{flag.upper()}", value)
        with local.up(directory, 0, "--nodes", "2") as cluster:
            patch.undo()
            yield cluster


def secret(n):
    return hashlib.sha256(str(n).encode()).hexdigest()[:32]


def numbers(arrow):
    return sorted(arrow["n"].to_pylist())


def s3_properties(store):
    return {"s3.endpoint": store["endpoint"], "s3.path-style-access": "true", "client.region": local.REGION, **local.s3_keys(store)}


class Published:
    """A table with a rule, and what an engine finds of it with only the engines' keys to the bucket."""

    def __init__(self, cluster, **more):
        self.cluster, self.node, self.name, self.rows, self.written = cluster.with_engine_keys(), cluster.node(0), f"p{next(serial)}", [], 0
        self.bucket = local.file_system(cluster.store)
        columns = [{"name": "n", "type": "long", "required": True}, {"name": "secret", "type": "string"}]
        self.node.call("PUT", f"/v1/tables/{self.name}", json.dumps({"columns": columns, **more}))
        self.location = self.patch(publish={"every": f"{EVERY}s", "keep": "1h"})["publish"]["location"]

    def patch(self, **change):
        return json.loads(self.node.call("PATCH", f"/v1/tables/{self.name}", json.dumps(change)))

    def append(self, count, secrets=True):
        new = range(self.written, self.written + count)
        self.node.append(self.name, "\n".join(json.dumps({"n": n} | ({"secret": secret(n)} if secrets else {})) for n in new))
        self.rows, self.written = [*self.rows, *new], new.stop

    def delete(self, n):
        self.node.call("DELETE", f"/v1/tables/{self.name}/rows?where=n.eq.{n}")
        self.rows = [kept for kept in self.rows if kept != n]

    def static(self):
        return StaticTable.from_metadata(self.location, s3_properties(self.cluster.store))

    def await_published(self):
        version = json.loads(self.node.call("GET", f"/v1/tables/{self.name}"))["version"]

        def done():
            with contextlib.suppress(FileNotFoundError):
                return self.static().metadata.last_sequence_number >= version
        wait_until(done, "the table was published", PATIENCE)
        return self.static().current_snapshot()

    def objects(self):
        folder = self.location.removeprefix("s3://").rpartition("/")[0]
        return [f.path for f in self.bucket.get_file_info(pyarrow.fs.FileSelector(folder, recursive=True)) if f.is_file]

    def outwait_garbage(self):
        """Returns once garbage collection has taken a load's metadata that is newer than all that there is now."""
        self.node.create(clock := f"clock{next(serial)}", [{"name": "n", "type": "long"}])
        time.sleep(12 * EPOCH)  # Data files are named some epochs ahead.
        path = self.node.load(clock)["metadata-location"].removeprefix("s3://")
        wait_until(lambda: not self.bucket.get_file_info(path).is_file, "garbage was collected", PATIENCE)

    def stores(self, value):
        for path in self.objects():
            try:
                body = self.bucket.open_input_stream(path).read()
            except OSError:
                return True  # Its values may have moved to a file that was not listed.
            if path.endswith(".parquet"):
                body = str(pyarrow.parquet.read_table(pyarrow.BufferReader(body)).to_pydict()).encode()
            elif path.endswith(".avro"):
                body = inflated(body)
            if value.encode() in body:
                return True
        return False


def inflated(avro):
    """Each block ends in the file's last 16 bytes, and begins with two varints."""
    plain = b""
    for block in avro.split(avro[-16:])[1:-1]:
        start = [i for i, byte in enumerate(block[:20]) if byte < 0x80][1] + 1
        plain += zlib.decompress(block[start:], -15)
    return plain


def register_in_spark(table, directory):
    """Returns a session and the name of a catalog in which default.t is the bucket's newest metadata file."""
    session, catalog = engines.Spark(table.cluster, table.cluster.urls[0]).spark, f"bucket{next(serial)}"
    session.conf.set(f"spark.sql.catalog.{catalog}", "org.apache.iceberg.spark.SparkCatalog")
    settings = {"type": "jdbc", "uri": f"jdbc:sqlite:{directory}/{catalog}.db", "warehouse": "s3://unused",
                "io-impl": "org.apache.iceberg.aws.s3.S3FileIO", **s3_properties(table.cluster.store)}
    for key, value in settings.items():
        session.conf.set(f"spark.sql.catalog.{catalog}.{key}", value)
    session.sql(f"CREATE NAMESPACE {catalog}.default")
    session.sql(f"CALL {catalog}.system.register_table('default.t', '{table.static().metadata_location}')")
    return session, catalog


def readers_of_the_bucket(table, directory):
    """Returns, for each engine, a function that reads the newest snapshot, or one by its id or by a time."""
    db = local.connect_duckdb(table.cluster.store, "avro", "iceberg")

    def duckdb(snapshot=None, at=None):
        which = f", snapshot_from_id={snapshot}" if snapshot else f", snapshot_from_timestamp=TIMESTAMP '{at.replace(tzinfo=None)}'" if at else ""
        return db.execute(f"FROM iceberg_scan('{table.location}'{which})").to_arrow_table()

    def pyiceberg(snapshot=None, at=None):
        static = table.static()
        return static.scan(snapshot_id=static.snapshot_as_of_timestamp(int(at.timestamp() * 1000)).snapshot_id if at else snapshot).to_arrow()

    session, catalog = register_in_spark(table, directory)

    def spark(snapshot=None, at=None):
        which = f"VERSION AS OF {snapshot}" if snapshot else f"TIMESTAMP AS OF '{at}'" if at else ""
        return session.sql(f"SELECT * FROM {catalog}.default.t {which}").toArrow()
    return duckdb, pyiceberg, spark


class Streams:
    """A Spark stream through each base URI, which runs only when it is told to catch up."""

    def __init__(self, table, directory, **options):
        self.table, self.options = table, {"streaming-skip-delete-snapshots": "true", **options}
        self.sparks = {directory / base: engines.Spark(table.cluster, table.cluster.urls[1], base) for base in ("iceberg", "iceberg/published")}

    def catch_up(self):
        for directory, spark in self.sparks.items():
            stream = spark.stream(self.table.name, directory, **self.options)
            stream.processAllAvailable()
            stream.stop()
        return [spark.streamed(directory) for directory, spark in self.sparks.items()]


def test_history_outlasts_garbage_collection_and_the_nodes(tmp_path):
    with running(tmp_path / "cluster") as cluster:
        table, past = Published(cluster), []

        def note():
            past.append((table.await_published().snapshot_id, datetime.datetime.now(datetime.UTC), table.rows))
            time.sleep(0.01)

        table.append(100)
        note()
        paused = Streams(table, tmp_path / "paused")
        assert paused.catch_up() == [table.rows] * 2
        for step in range(40):
            if step == 25:
                start, first = int(time.time() * 1000), table.written
            table.append(10)
            time.sleep(0.1)
        note()
        table.delete(7)
        note()
        table.node.call("POST", f"/v1/tables/{table.name}/columns", json.dumps({"name": "added", "type": "long"}))
        table.append(10)
        note()
        keyed = Published(cluster, key=["n"])
        keyed.append(10, secrets=False)
        keyed.await_published()
        changes = [{"n": n, "secret": secret(n)} for n in range(5)] + [{"n": 9, "_turntable_deleted": True}]
        keyed.node.append(keyed.name, "\n".join(map(json.dumps, changes)))
        keyed.await_published()
        table.outwait_garbage()

        assert paused.catch_up() == [list(range(table.written))] * 2
        later = Streams(table, tmp_path / "later", **{"stream-from-timestamp": start})
        del later.sparks[tmp_path / "later" / "iceberg"]  # That refuses the start if a busy machine has published late.
        [streamed] = later.catch_up()
        before = table.static().snapshot_as_of_timestamp(start - 1)
        assert streamed == list(range(int(before.summary["total-records"]), table.written))
        assert 100 <= streamed[0] <= first

        for process in json.loads((tmp_path / "cluster" / "cluster.json").read_text())["processes"]:
            if process["role"] != "store":
                os.kill(process["pid"], signal.SIGKILL)
        for read in readers_of_the_bucket(table, tmp_path):
            assert {row["n"]: row["secret"] for row in read().to_pylist()} == {n: secret(n) for n in table.rows}
            for snapshot, at, rows in past:
                assert numbers(read(snapshot=snapshot)) == numbers(read(at=at)) == rows, read.__name__
        for read in readers_of_the_bucket(keyed, tmp_path):
            assert read().sort_by("n").to_pylist() == [{"n": n, "secret": secret(n) if n < 5 else None} for n in range(9)]


def test_erasure_reaches_published_snapshots_and_spares_the_streams_behind_it(tmp_path):
    with running(tmp_path / "cluster", erase_within="45s") as cluster:
        deleting, dropping = Published(cluster), Published(cluster)
        for table in deleting, dropping:
            table.append(100)
            table.await_published()
        streams, n = Streams(deleting, tmp_path), min(deleting.rows, key=secret)  # whose secret is a bound too
        assert streams.catch_up() == [deleting.rows] * 2
        assert deleting.stores(secret(n)) and dropping.stores(secret(n))
        deleting.delete(n)
        dropping.node.call("DELETE", f"/v1/tables/{dropping.name}/columns/secret")
        for table in deleting, dropping:
            table.append(10, secrets=False)
            table.await_published()
        assert streams.catch_up() == [list(range(110))] * 2
        deleting.append(10)

        for table in deleting, dropping:
            wait_until(lambda table=table: time.sleep(1) or not table.stores(secret(n)), "the value was erased", PATIENCE)
            assert numbers(table.static().scan().to_arrow()) == table.rows
        assert streams.catch_up() == [list(range(120))] * 2


def test_an_outside_catalog_follows_the_table(tmp_path):
    port = local.free_port()
    with running(tmp_path / "cluster", publish_catalog=f"http://127.0.0.1:{port}") as cluster:
        properties = s3_properties(cluster.with_engine_keys().store)
        with reference_server(tmp_path, port, {"io-impl": "org.apache.iceberg.io.ResolvingFileIO", **properties}) as url:
            outside = load_catalog("outside", type="rest", uri=url, **properties)

            def await_rows(name, rows):
                def shown():
                    with contextlib.suppress(NoSuchTableError):
                        return numbers(outside.load_table(name).scan().to_arrow())
                wait_until(lambda: shown() == rows, f"the outside catalog followed {name}", PATIENCE)

            table = Published(cluster)
            for _ in range(3):
                table.append(10)
                await_rows(first := f"default.{table.name}", table.rows)
            # So it is when the catalog has been away for longer than metadata files are kept.
            table.bucket.delete_file(table.static().metadata_location.removeprefix("s3://"))
            table.append(10)
            await_rows(first, table.rows)

            table.name = table.patch(name="north.scans")["name"]
            await_rows("north.scans", table.rows)
            await_rows(first, None)

            outside.create_table("north.theirs", pyarrow.schema({"n": pyarrow.int64()}))
            table.name = table.patch(name="north.theirs")["name"]
            await_rows("north.scans", None)
            table.name = table.patch(name="north.scans")["name"]
            await_rows("north.scans", table.rows)
            await_rows("north.theirs", [])

            assert "publish" not in table.patch(publish=None)
            wait_until(lambda: outside.list_tables("north") == [("north", "theirs")], "the table was taken out", PATIENCE)
            wait_until(lambda: not any("/iceberg/" in path for path in table.objects()), "the snapshots were deleted", PATIENCE)
