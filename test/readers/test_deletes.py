"""Engines must leave out just the rows that Turntable's own reads do, before and after they are erased."""

import datetime
import json
import re
import time
import urllib.parse

import pytest

import engines
import local
from test_history import now, numbers, patient, running, snapshot_id, spark_on  # noqa: F401
from test_readers import Table, wait_until


@pytest.fixture(scope="module")
def erasing(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TURNTABLE_EPOCH_LENGTH", "1s")
        patch.setenv("TURNTABLE_ERASE_WITHIN", "120s")
        with local.up(tmp_path_factory.mktemp("erasing"), 0) as cluster:
            patch.undo()
            yield cluster


@pytest.fixture(scope="module")
def keeping(tmp_path_factory):
    """A cluster that makes checkpoints soon, and erases nothing for hours."""
    yield from running(tmp_path_factory.mktemp("keeping"), 1)


def delete(table, first, end):
    query = urllib.parse.urlencode({"where": [f"n.ge.{first}", f"n.lt.{end}"]}, doseq=True)
    return json.loads(table.node.call("DELETE", f"/v1/tables/{table.name}/rows?{query}"))["version"]


def rows_at(table, version):
    return len(table.watcher.call("GET", f"/v1/tables/{table.name}/rows?columns=n&version={version}&partial=true").splitlines())


def count(engine, name, snapshot=None):
    """Some engines answer count(*) from a snapshot's totals, without opening a file."""
    def at(clause):
        return clause.format(snapshot) if snapshot else ""

    if isinstance(engine, engines.PyIceberg):
        return engine.catalog.load_table(f"default.{name}").scan(snapshot_id=snapshot).count()
    if isinstance(engine, engines.Spark):
        return engine.spark.sql(f"SELECT count(*) FROM {engine.catalog}.default.{name} {at('VERSION AS OF {}')}").first()[0]
    if isinstance(engine, engines.DuckDB):
        return engine.db.sql(f"SELECT count(*) FROM turntable.default.{name} {at('AT (VERSION => {})')}").fetchone()[0]
    return engine.select(f"SELECT count() FROM {engine.database}.`default.{name}` {at('SETTINGS iceberg_snapshot_id = {}')}")[0][0].as_py()


@pytest.mark.parametrize("engine", engines.ALL)
def test_an_engine_leaves_out_deleted_rows(erasing, engine):
    table, engine, gone = Table(erasing), engine(erasing.token_only(), erasing.urls[0]), set()

    def check():
        want = [n for n in range(len(table.rows)) if n not in gone]
        assert numbers(engine.read(table.name)) == want
        assert numbers(engine.read(table.name, "n >= 5")) == [n for n in want if n >= 5]
        assert count(engine, table.name) == len(want)

    def remove(first, end):
        version = delete(table, first, end)
        gone.update(range(first, min(end, len(table.rows))))
        check()
        return version

    table.append(30)
    table.wait_until_checkpointed()
    table.append(30)
    remove(28, 33)  # from a data file and from the tail
    table.append(5)
    check()
    version = remove(3, 4)
    wait_until(lambda: rows_at(table, version - 1) == 65 - len(gone), "the rows were erased")
    wait_until(lambda: table.append(1) and "total-delete-files\":\"0" in json.dumps(
        table.node.load(table.name)["metadata"]["snapshots"][-1]["summary"], separators=",:"), "the files were written anew")
    remove(10, 12)  # whose positions are no longer their ids
    remove(0, 10_000)
    table.append(3)
    check()


@pytest.mark.parametrize("engine", engines.ALL)
def test_an_engine_reads_a_large_delete_file_and_then_a_live_copy(keeping, engine):
    name, node = f"many_{engine.__name__.lower()}", keeping.node(0)
    engine = engine(keeping.token_only(), keeping.urls[0])
    node.call("PUT", f"/v1/tables/{name}", json.dumps({"columns": [{"name": c, "type": "long"} for c in "nk"]}))
    node.call("POST", f"/v1/tables/{name}/rows", "".join(f'{{"n":{n},"k":{n * n % 101}}}\n' for n in range(100_000)),
              {"Content-Type": "application/x-ndjson"})

    def shown():
        summary = node.load(name)["metadata"]["snapshots"][-1]["summary"]
        return int(summary["total-records"]), int(summary["total-position-deletes"])

    def delete_and_check(below, copied):
        node.call("DELETE", f"/v1/tables/{name}/rows?where=k.lt.{below}")
        want = [n for n in range(100_000) if n * n % 101 >= below]
        if copied:
            wait_until(lambda: shown() == (len(want), 0), "engines are shown a copy")
        assert numbers(engine.read(name)) == want
        assert copied or shown()[1] > 0

    delete_and_check(6, False)
    delete_and_check(30, True)
    delete_and_check(32, False)  # by positions in the copy


def test_incremental_reads_get_every_append_and_streams_stop_at_a_delete(patient, tmp_path):  # noqa: F811
    table, spark = Table(patient), spark_on(patient)
    table.append(10)
    first = snapshot_id(table)
    table.append(10)
    delete(table, 8, 12)
    snapshot_id(table)
    table.append(5)
    assert numbers(spark.read_between(table.name, first, snapshot_id(table))) == list(range(10, 25))
    with pytest.raises(Exception, match="Cannot process delete snapshot"):
        spark.stream(table.name, tmp_path / "strict").processAllAvailable()
    stream = spark.stream(table.name, tmp_path, **{"streaming-skip-delete-snapshots": True})
    stream.processAllAvailable()
    stream.stop()
    assert spark.streamed(tmp_path) == list(range(25))


def test_a_new_stream_never_starts_with_deleted_rows(patient, tmp_path):  # noqa: F811
    table, spark = Table(patient), spark_on(patient)
    table.append(10)
    delete(table, 2, 4)
    with pytest.raises(Exception, match="Cannot process overwrite snapshot"):
        spark.stream(table.name, tmp_path, **{"streaming-skip-delete-snapshots": True}).processAllAvailable()


def test_no_read_from_the_start_passes_over_older_rows(patient, tmp_path):  # noqa: F811
    table, spark = Table(patient), spark_on(patient)
    table.append(10)
    delete(table, 2, 4)
    snapshot_id(table)
    table.append(1)
    with pytest.raises(Exception, match="no-snapshot-is-kept-for-this-time"):
        engines.PyIceberg(patient.token_only(), patient.urls[0]).read_between(table.name, None, snapshot_id(table))
    with pytest.raises(Exception, match="no-snapshot-is-kept-for-this-time|NoSuchKeyException|Status Code: 404"):
        spark.stream(table.name, tmp_path, **{f"streaming-skip-{kind}-snapshots": True for kind in ("delete", "overwrite")}).processAllAvailable()


@pytest.mark.parametrize("engine", engines.ALL)
def test_time_travel_to_before_a_table_was_emptied_fails_if_no_snapshot_has_its_rows(patient, engine):  # noqa: F811
    table, vended, engine = Table(patient), engine(patient.token_only(), patient.urls[0]), engine(patient.with_engine_keys(), patient.urls[0])
    table.append(10)
    time.sleep(0.1)
    full = now()
    time.sleep(11)  # A table may be shown as it was 10 s later.
    delete(table, 0, 10)
    assert numbers(engine.read(table.name)) == [] and count(engine, table.name) == 0
    gap = "does not exist at timestamp" if isinstance(engine, engines.DuckDB) else "no-snapshot-is-kept-for-this-time|NoSuchKeyException"
    with pytest.raises(Exception, match=gap):  # Spark does not name the file.
        engine.read_at(table.name, full)
    with pytest.raises(Exception, match=f"{gap}|code: 404"):  # Nor does ClickHouse, with vended keys.
        vended.read_at(table.name, full)
    table.append(2)
    assert numbers(engine.read(table.name)) == [10, 11]


@pytest.mark.parametrize("first, end", [(20, 30), (0, 30), (8, 12)], ids=["one file", "all files", "part of a file"])
def test_a_changelog_is_refused_and_an_incremental_read_has_only_the_appends(patient, first, end):  # noqa: F811
    table, spark = Table(patient), spark_on(patient)

    def appended(after, through):
        return numbers(spark.read_between(table.name, after, through))

    table.append(10)
    start = snapshot_id(table)
    table.append(10)
    before = snapshot_id(table)
    table.append(10)  # The next load copies these rows into a file of their own.
    delete(table, first, end)
    after = snapshot_id(table)
    table.append(5)
    for since, through in (start, before), (start, after), (before, after):
        with pytest.raises(Exception, match="does not support Spark's changelogs"):
            spark.read_between(f"{table.name}.changes", since, through)
    assert appended(start, before) == list(range(10, 20))
    assert appended(before, after) == list(range(20, 30))
    assert appended(after, snapshot_id(table)) == list(range(30, 35))


@pytest.mark.parametrize("engine", engines.ALL)
def test_an_engine_sees_neither_rejects_nor_their_removal(erasing, engine):
    node, name, engine = erasing.node(0), f"rejects_{engine.__name__.lower()}", engine(erasing.token_only(), erasing.urls[0])
    node.create(name, [{"name": "n", "type": "long", "required": True}])

    def step(method, path, body, want):
        node.call(method, f"/v1/tables/{name}/{path}", body, {"Content-Type": "application/x-ndjson"})
        assert numbers(engine.read(name)) == want and count(engine, name) == len(want)

    def write(*lines, want):
        step("POST", "rows?bad_rows=divert", "\n".join(json.dumps({"n": n}) for n in lines), want)

    write("bad", want=[])
    write(1, None, 2, want=[1, 2])
    write("bad", want=[1, 2])
    step("DELETE", "rejects?where=version.le.2", None, [1, 2])
    write("bad", 3, want=[1, 2, 3])
    step("DELETE", "rows?where=n.eq.2&keep_copies=true", None, [1, 3])
    for n in range(4, 16):  # through checkpoints, and a round of erasure of both
        time.sleep(1)
        write(n, "bad", want=[1, *range(3, n + 1)])
    step("DELETE", "rows?where=n.ge.0&keep_copies=true", None, [])
    write("bad", want=[])
    write("bad", 16, want=[16])


@pytest.mark.parametrize("engine", engines.ALL)
def test_no_snapshot_shows_a_deleted_row_beside_a_later_one(patient, engine):  # noqa: F811
    table, engine = Table(patient), engine(patient.token_only(), patient.urls[0])
    table.append(10)
    snapshot_id(table)
    delete(table, 0, 5)
    table.append(5)
    snapshots = table.node.load(table.name)["metadata"]["snapshots"]
    assert [s["summary"]["operation"] for s in snapshots] == ["append", "append", "delete", "append"]
    between, want = snapshots[1], list(range(5, 15))
    missing = "only-incremental-reads|NoSuchKeyException|response code: 404"  # Spark and ClickHouse do not name the file.
    with pytest.raises(Exception, match=missing):
        print(numbers(engine.read(table.name, version=between["snapshot-id"])))
    with pytest.raises(Exception, match=missing):
        print(count(engine, table.name, between["snapshot-id"]))
    for s in snapshots[2:]:
        assert numbers(engine.read(table.name, version=s["snapshot-id"])) == want
    try:
        at = numbers(engine.read_at(table.name, datetime.datetime.fromtimestamp(between["timestamp-ms"] / 1000, datetime.UTC)))
    except Exception as error:
        assert re.search(missing, str(error))
    else:
        assert at == want
    if hasattr(engine, "read_between"):
        assert numbers(engine.read_between(table.name, snapshots[0]["snapshot-id"], between["snapshot-id"])) == list(range(10, 15))
