"""Reads of a table's past: incremental reads, streams and time travel must give the right rows or an error."""

import datetime
import json
import re
import time

import pytest

import engines
import local
from proxy import Proxy
from test_readers import GRACE_EPOCHS, Table, wait_until

MAX_SNAPSHOTS = 256  # in internal/server/iceberg


def running(directory, epoch_seconds):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TURNTABLE_EPOCH_LENGTH", f"{epoch_seconds}s")
        with local.up(directory, 0) as cluster:  # on any free ports
            patch.undo()
            yield cluster


@pytest.fixture(scope="module")
def hasty(tmp_path_factory):
    """A cluster on which compaction comes, and snapshots go, within seconds."""
    yield from running(tmp_path_factory.mktemp("hasty"), 0.5)


@pytest.fixture(scope="module")
def patient(tmp_path_factory):
    """A cluster that keeps snapshots for minutes."""
    yield from running(tmp_path_factory.mktemp("patient"), 30)


@pytest.fixture(scope="module")
def warm(patient, tmp_path_factory):
    """Has Spark run a stream. Its very first batch takes 4 to 9 s on a busy machine, and on the hasty cluster a stream must move on within 5."""
    table = Table(patient)
    table.append(1)
    stream = spark_on(patient).stream(table.name, tmp_path_factory.mktemp("warm"))
    stream.processAllAvailable()
    stream.stop()


def snapshot_id(table):
    return table.node.load(table.name)["metadata"]["current-snapshot-id"]


def outwait_snapshots(cluster):
    """Returns once no snapshot that exists now is listed any more."""
    clock = Table(cluster)

    def epoch():  # with which the name of a new metadata file starts
        clock.append(1)
        return int(clock.node.load(clock.name)["metadata-location"].rpartition("/")[2].partition("-")[0])

    until = epoch() + GRACE_EPOCHS // 2
    wait_until(lambda: epoch() > until, "the snapshots aged", seconds=120)


def numbers(arrow):
    return sorted(arrow["n"].to_pylist())


def now():
    return datetime.datetime.now(datetime.timezone.utc)


def spark_on(cluster):
    return engines.Spark(cluster.token_only(), cluster.urls[0])


def test_an_incremental_read_gets_each_new_row_once(patient):
    table, spark, marks = Table(patient), spark_on(patient), []
    while len(marks) < 14 or table.kinds().count("checkpoint") < 5 and len(marks) < 100:
        for _ in range(250):  # A checkpoint takes more writes than this, so most hold rows from both sides of a load.
            table.append(1)
        marks.append((snapshot_id(table), len(table.rows)))
    assert table.kinds().count("checkpoint") >= 5
    for (after, had), (through, has) in [*zip(marks, marks[1:]), (marks[0], marks[-1]), (marks[3], marks[9])]:
        assert numbers(spark.read_between(table.name, after, through)) == list(range(had, has))
    assert set(spark.read(f"{table.name}.snapshots")["operation"].to_pylist()) == {"append", "replace"}


def test_a_new_stream_starts_with_every_row_after_snapshots_were_dropped(patient, tmp_path):
    table, spark = Table(patient), spark_on(patient)
    table.append(1)
    first = snapshot_id(table)
    for _ in range(MAX_SNAPSHOTS + 10):
        table.append(1)
        last = snapshot_id(table)
    stream = spark.stream(table.name, tmp_path)
    stream.processAllAvailable()
    stream.stop()
    assert spark.streamed(tmp_path) == list(range(len(table.rows)))
    with pytest.raises(Exception, match="not a parent ancestor"):
        spark.read_between(table.name, first, last)


@pytest.mark.parametrize("options", [{}, {"streaming-max-files-per-micro-batch": 1}], ids=["whole", "file by file"])
def test_a_stream_goes_on_through_compaction_and_idleness(hasty, warm, tmp_path, options):
    table, spark = Table(hasty), spark_on(hasty)
    stream = spark.stream(table.name, tmp_path, **options)
    try:
        for idle in (False, True):
            if idle:
                outwait_snapshots(hasty)
            wanted = table.kinds().count("checkpoint") + 3
            wait_until(lambda: table.append(3) and table.kinds().count("checkpoint") >= wanted, "three checkpoints")
            stream.processAllAvailable()
            assert spark.streamed(tmp_path) == list(range(len(table.rows)))
    finally:
        stream.stop()


def test_a_stream_whose_snapshot_is_gone_fails_and_repeats_nothing(hasty, warm, tmp_path):
    table, spark = Table(hasty), spark_on(hasty)
    for _ in range(3):
        table.append(3)
        table.wait_until_checkpointed()
        snapshot_id(table)
    stream = spark.stream(table.name, tmp_path)
    stream.processAllAvailable()
    stream.stop()
    outwait_snapshots(hasty)
    with pytest.raises(Exception, match="expired or removed"):
        spark.stream(table.name, tmp_path).processAllAvailable()
    assert spark.streamed(tmp_path) == list(range(len(table.rows)))


@pytest.mark.parametrize("loaded", ["never", "after the first write", "just before that time"])
@pytest.mark.parametrize("base", ["iceberg", "iceberg/rw"])
def test_a_stream_from_a_time_gets_no_older_row(patient, tmp_path, loaded, base):
    table, spark, starts = Table(patient), engines.Spark(patient.token_only("admin"), patient.urls[0], base), {}
    for write in range(6):
        if loaded == {1: "after the first write", 4: "just before that time"}.get(write):
            snapshot_id(table)
        time.sleep(0.01)
        starts[len(table.rows)] = int(now().timestamp() * 1000)
        time.sleep(0.01)
        table.append(50)

    def streamed_from(row):
        stream = spark.stream(table.name, tmp_path / str(row), **{"stream-from-timestamp": starts[row]})
        stream.processAllAvailable()
        stream.stop()
        return spark.streamed(tmp_path / str(row))

    if loaded == "just before that time":
        assert streamed_from(200) == list(range(200, 300))
    else:
        with pytest.raises(Exception, match="no-stream-can-start-exactly|NoSuchKeyException|Status Code: 404"):
            print(len(streamed_from(200)), "rows")
    assert streamed_from(0) == list(range(300))


@pytest.mark.parametrize("inside", [True, False], ids=["inside a snapshot", "between two"])
def test_a_writers_stream_from_a_time_after_its_load_gets_no_older_row(patient, tmp_path, inside):
    table, spark = Table(patient), engines.Spark(patient.token_only("admin"), patient.urls[0], "iceberg/rw", cached=True)
    table.append(50)
    spark.read(table.name)  # Spark keeps this load for the stream.
    table.append(50)
    if not inside:
        snapshot_id(table)
    time.sleep(0.01)
    start = int(now().timestamp() * 1000)
    for _ in range(2):
        time.sleep(0.01)
        table.append(50)

    def streamed():
        stream = spark.stream(table.name, tmp_path, **{"stream-from-timestamp": start})
        stream.processAllAvailable()
        stream.stop()
        return spark.streamed(tmp_path)

    if inside:
        with pytest.raises(Exception, match="no-stream-can-start-exactly|NoSuchKeyException|Status Code: 404"):
            print(len(streamed()), "rows")
    else:
        assert streamed() == list(range(100, 200))


@pytest.mark.parametrize("statement", ["UPDATE {} SET n = -1 WHERE n = 1", "DELETE FROM {} WHERE n = 1"], ids=["update", "delete"])
def test_what_guards_a_stream_fails_no_statement(patient, statement):
    table, spark = Table(patient), engines.Spark(patient.token_only("admin"), patient.urls[0], "iceberg/rw", cached=True)
    table.append(50)
    spark.read(table.name)
    for _ in range(2):
        time.sleep(0.01)
        table.append(50)
    spark.spark.sql(statement.format(f"{spark.catalog}.default.{table.name}")).collect()
    assert [n for n in sorted(spark_on(patient).read(table.name)["n"].to_pylist()) if n >= 0] == [0, *range(2, 150)]


@pytest.mark.parametrize("loaded", [False, True])
def test_a_read_from_the_latest_snapshot_replays_no_older_write(patient, loaded):
    """Flink's streams start so by default, with this scan of Java's library."""
    table, spark = Table(patient), spark_on(patient)
    table.append(20)
    if loaded:
        snapshot_id(table)
    for _ in range(5):
        table.append(20)
    java = spark.spark._jvm.org.apache.iceberg.spark.Spark3Util.loadIcebergTable(spark.spark._jsparkSession, f"{spark.catalog}.default.{table.name}")
    latest = java.currentSnapshot().snapshotId()
    table.append(3)
    table.append(4)
    java.refresh()
    tasks = java.newIncrementalAppendScan().fromSnapshotInclusive(latest).planFiles().iterator()
    assert sum(task.file().recordCount() for task in tasks) == 7


def test_duckdb_with_a_slow_clock_reads_the_newest_rows(patient):
    table = Table(patient)
    table.append(10)
    first = table.node.load(table.name)["metadata"]["snapshot-log"][-1]["timestamp-ms"]
    time.sleep(0.1)
    table.append(1)
    time.sleep(21)

    def as_if_slow(_, answer):
        """Puts all that came after the first load into DuckDB's future."""
        return re.sub(rb'(?<="timestamp-ms":)\d+', lambda t: b"%d" % (int(t[0]) + 3_600_000 * (int(t[0]) > first)), answer)

    with Proxy(patient.urls[0]) as proxy:
        proxy.rewrite = as_if_slow
        assert len(engines.DuckDB(patient.token_only(), proxy.url).read(table.name)) == 11


@pytest.fixture(scope="module")
def past(patient):
    """Tables with different histories of loads, and when each of their rows landed. This takes 85 s."""
    tables = {kind: Table(patient) for kind in ("loaded at both ends", "loaded at the end", "polled", "idle")}
    for kind, table in tables.items():
        table.append(1)
        if kind != "loaded at the end":
            snapshot_id(table)
    began = now()
    while now() - began < datetime.timedelta(seconds=85):
        time.sleep(0.01)
        for kind in ("loaded at both ends", "loaded at the end", "polled"):
            tables[kind].append(1)
        if now() - began > datetime.timedelta(seconds=78):  # so often that the oldest snapshots are dropped
            for _ in range(5):
                tables["polled"].append(1)
                snapshot_id(tables["polled"])
    tables["idle"].append(1)
    landed = {}
    for kind, table in tables.items():
        snapshot_id(table)
        history = [json.loads(line) for line in table.node.call("GET", f"/v1/tables/{table.name}/versions").splitlines()]
        landed[kind] = [datetime.datetime.fromisoformat(v["time"]) for v in history if v["kind"] == "append"]
        assert len(landed[kind]) == len(table.rows)
    return began, tables, landed


@pytest.mark.parametrize("kind", ["loaded at both ends", "loaded at the end", "polled", "idle"])
@pytest.mark.parametrize("engine", engines.ALL)
@pytest.mark.xdist_group("past")  # which takes a minute and a half to make
def test_time_travel_shows_a_moment_close_by_or_fails(patient, past, engine, kind):
    began, tables, landed = past
    engine, answered = engine(patient.token_only(), patient.urls[0]), []
    for seconds in (-100, 1, 30, 55, 63, 68, 73, 80, 84, 85.5):
        at = began + datetime.timedelta(seconds=seconds)
        try:
            got = numbers(engine.read_at(tables[kind].name, at))
        except Exception as error:
            print(f"at {seconds} s: {str(error)[:300]}")
            continue
        least, most = (sum(t <= at + datetime.timedelta(seconds=s) for t in landed[kind]) for s in (0, 0.001))
        assert least <= len(got) <= most and got == list(range(len(got))), f"at {seconds} s"
        answered.append(seconds)
    # An error is no excuse where a snapshot does stand for the time.
    assert kind != "idle" or {1, 30, 55, 63} <= set(answered)
    assert numbers(engine.read_at(tables[kind].name, now())) == list(range(len(landed[kind])))
