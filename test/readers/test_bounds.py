"""Changelogs, streams and travel get just the rows within their bounds, by the columns and the table that they mean, or fail."""

import contextlib
import datetime
import json
import pathlib
import time
from collections.abc import Iterator
from typing import Any

import engines
import local
import pytest
import writers
from py4j.protocol import Py4JJavaError
from test_published import Published, numbers, register_in_spark, running
from test_reference import Server, reference_server
from test_statements import cluster_with, new_table
from writers import append

pytestmark = pytest.mark.xdist_group("sinks")
MISSING = "no-stream-can-start|no-snapshot-is-kept|NoSuchKeyException|Status Code: 404"
NO_CHANGELOGS = "does not support Spark's changelogs"
same_for_all = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the bucket's metadata is the same for every engine")
PLANS_AHEAD = {"async-micro-batch-planning-enabled": True, "streaming-max-rows-per-micro-batch": 1000}


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[local.Cluster]:
    yield from cluster_with(tmp_path_factory.mktemp("bounds"), "30s")


def moment() -> int:
    """Returns a time in milliseconds that no version or snapshot has."""
    time.sleep(0.02)
    now = int(time.time() * 1000)
    time.sleep(0.02)
    return now


def write(node: local.Node, table: str, *ns: int) -> list[int]:
    """Makes a version of each row, and returns a time just before each."""
    times = []
    for n in ns:
        times.append(moment())
        append(node, table, [(n, 0, n)])
    return times


def load(node: local.Node, table: str) -> int:
    return int(node.load(table)["metadata"]["current-snapshot-id"])


def changes(spark: engines.Spark, table: str, **bounds: int) -> list[int]:
    reader = spark.spark.read.options(**{key.replace("_", "-"): value for key, value in bounds.items()})
    return sorted(row.n for row in reader.table(f"{spark.catalog}.default.{table}.changes").collect())


def streamed(spark: engines.Spark, table: str, directory: pathlib.Path, options: dict[str, Any]) -> Any:
    stream = spark.stream(table, directory, **options)
    try:
        stream.processAllAvailable()
    finally:
        stream.stop()
    return spark.streamed(directory)


@pytest.mark.parametrize("base, cached", [("iceberg", False), ("iceberg/rw", False), ("iceberg/rw", True), ("iceberg/history", False), ("iceberg/published", False)])
def test_every_changelog_is_refused_and_an_incremental_read_has_its_rows(site: local.Cluster, base: str, cached: bool) -> None:
    table, node = new_table(site, None)
    spark = writers.Spark(site, site.urls[0], cached=True) if cached else engines.Spark(site.token_only("write", [table]), site.urls[0], base)
    before, ids, name = [], [], f"{spark.catalog}.default.{table}"
    for n in range(0, 8, 2):
        before += write(node, table, n, n + 1)
        ids.append(load(node, table))
    if base != "iceberg/published":
        between = spark.spark.read.option("start-snapshot-id", ids[0]).option("end-snapshot-id", ids[2])
        assert sorted(row.n for row in between.table(name).collect()) == [2, 3, 4, 5]
    for bounds in {}, {"start_snapshot_id": ids[0], "end_snapshot_id": ids[2]}, {"start_timestamp": before[2], "end_timestamp": before[3]}, {"end_timestamp": before[3]}:
        with pytest.raises(Exception, match=NO_CHANGELOGS):
            changes(spark, table, **bounds)
    for other_way in (
        lambda: spark.spark.sql(f"SELECT * FROM {name}.CHANGES").collect(),
        lambda: spark.spark.read.format("iceberg").load(f"{name}.changes").collect(),
        lambda: spark.spark.sql(f"CALL {spark.catalog}.system.create_changelog_view(table => 'default.{table}')").collect(),
    ):
        with pytest.raises(Exception, match=NO_CHANGELOGS):
            other_way()


@pytest.mark.parametrize("base", ["iceberg", "iceberg/rw"])
def test_a_stream_from_within_a_snapshots_writes_fails_and_other_reads_go_on(site: local.Cluster, tmp_path: pathlib.Path, base: str) -> None:
    table, node = new_table(site, None)
    spark = engines.Spark(site.token_only("write", [table]), site.urls[0], base)
    before = write(node, table, 0, 1, 2, 3)
    load(node, table)
    before += write(node, table, 4, 5, 6, 7)
    assert streamed(spark, table, tmp_path / "new", {}) == list(range(8))
    assert streamed(spark, table, tmp_path / "later", {"stream-from-timestamp": before[4]}) == [4, 5, 6, 7]
    times = spark.spark.sql(f"SELECT unix_millis(committed_at) FROM {spark.catalog}.default.{table}.snapshots").collect()
    for start in {before[6], *(row[0] for row in times if before[6] < row[0] < before[7])}:
        with pytest.raises(Exception, match=MISSING):
            streamed(spark, table, tmp_path / str(start), {"stream-from-timestamp": start})


def test_a_stream_that_plans_ahead_takes_no_row_from_a_replace(site: local.Cluster, tmp_path: pathlib.Path) -> None:
    (table, node), spark = new_table(site), engines.Spark(site.token_only(), site.urls[0])
    loaded = engines.PyIceberg(site.token_only("admin"), site.urls[0], "iceberg/rw").catalog.load_table(f"default.{table}")
    start = moment()
    loaded.update_schema().rename_column("v", "w").commit()
    node.append(table, '{"n": 50}')
    assert streamed(spark, table, tmp_path, {"stream-from-timestamp": start, **PLANS_AHEAD}) == [50]


@pytest.fixture
def late(tmp_path: pathlib.Path) -> Iterator[tuple[Published, list[int]]]:
    """A table that was first published with the rows 0 to 2, and a time before each of the first two."""
    with running(tmp_path) as cluster:
        table, node = new_table(cluster, None)
        before = write(node, table, 0, 1)
        time.sleep(1)  # longer than `every`
        write(node, table, 2)
        published = Published(cluster)
        published.name = table
        published.location = published.patch(publish={"every": "500ms", "keep": "1h"})["publish"]["location"]
        published.await_published()
        yield published, before


def spark_in_bucket(published: Published, directory: pathlib.Path) -> engines.Spark:
    spark = engines.Spark(published.cluster, published.cluster.urls[0])
    _, spark.catalog = register_in_spark(published, directory)
    return spark


def test_a_stream_from_before_the_oldest_snapshot_in_the_bucket_fails(late: tuple[Published, list[int]], tmp_path: pathlib.Path) -> None:
    published, before = late
    spark = spark_in_bucket(published, tmp_path)
    with pytest.raises(Exception, match=MISSING):
        streamed(spark, "t", tmp_path / "within", {"stream-from-timestamp": before[1]})
    assert streamed(spark, "t", tmp_path / "before", {"stream-from-timestamp": before[0]}) == [0, 1, 2]
    assert streamed(spark, "t", tmp_path / "new", {}) == numbers(published.static().incremental_append_scan().to_arrow()) == [0, 1, 2]


@same_for_all
def test_a_changelog_from_before_the_oldest_snapshot_in_the_bucket_is_exact_or_fails(late: tuple[Published, list[int]], tmp_path: pathlib.Path) -> None:
    published, before = late
    with contextlib.suppress(Py4JJavaError):
        assert changes(spark_in_bucket(published, tmp_path), "t", start_timestamp=before[1]) == [1, 2]


@same_for_all
def test_pyiceberg_filters_no_snapshot_in_the_bucket_by_another_column(late: tuple[Published, list[int]]) -> None:
    published, _ = late
    earlier = published.await_published().snapshot_id
    loaded = engines.PyIceberg(published.cluster.token_only("admin"), published.node.url, "iceberg/rw").catalog.load_table(f"default.{published.name}")
    loaded.update_schema().rename_column("v", "w").commit()
    loaded.update_schema().rename_column("lane", "v").commit()
    published.await_published()
    with contextlib.suppress(OSError):
        assert numbers(published.static().scan("v = 1", snapshot_id=earlier).to_arrow()) == [1]


def test_pyiceberg_scans_no_snapshot_in_which_a_name_meant_another_column(site: local.Cluster) -> None:
    table, node = new_table(site, [(0, 0, 0)])
    reader, writer = (engines.PyIceberg(site.token_only("admin"), site.urls[0], base) for base in ("iceberg", "iceberg/rw"))
    ids = [load(node, table)]
    for n in 1, 2:
        write(node, table, n)
        ids.append(load(node, table))
    loaded = writer.catalog.load_table(f"default.{table}")
    loaded.update_schema().rename_column("v", "w").commit()
    assert numbers(reader.read(table, version=ids[1])) == [0, 1]
    loaded.update_schema().rename_column("lane", "v").commit()
    with pytest.raises(OSError, match="now-means-another-column"):
        reader.read(table, "v = 1", ids[1])
    assert numbers(reader.read(table, "w = 1")) == numbers(writer.read(table, "w = 1", ids[1])) == [1]
    assert numbers(reader.read_between(table, ids[0], load(node, table))) == [1, 2]
    assert numbers(reader.read_between(table, ids[1], ids[2])) == [2]


def test_kept_snapshots_serve_only_travel_after_a_rename_to_a_used_name(site: local.Cluster, tmp_path: pathlib.Path) -> None:
    (used, node), (table, _) = new_table(site, None), new_table(site, None)
    spark = engines.Spark(site.token_only(), site.urls[0])
    node.call("PATCH", f"/v1/tables/{table}", json.dumps({"publish": {"every": "1m", "keep": "1d"}}))
    write(node, used, 50, 51)
    assert streamed(spark, used, tmp_path / "old", {}) == [50, 51]
    write(node, table, 0)
    place, then = load(node, table), datetime.datetime.fromtimestamp(moment() / 1000, datetime.UTC)
    write(node, table, 1)
    node.call("DELETE", f"/v1/tables/{used}")
    node.call("PATCH", f"/v1/tables/{table}", json.dumps({"name": used}))
    write(node, used, 2)

    for kind in engines.ALL:
        engine = kind(site.token_only(), site.urls[0])
        assert numbers(engine.read(used)) == [0, 1, 2]
        if kind is not engines.DuckDB:  # which travels only to times over 20 s ago
            assert numbers(engine.read_at(used, then)) == [0]
    reader = engines.PyIceberg(site.token_only(), site.urls[0])
    kept = reader.catalog.load_table(f"default.{used}").snapshot_as_of_timestamp(int(then.timestamp() * 1000)).snapshot_id
    assert numbers(engines.DuckDB(site.token_only(), site.urls[0]).read(used, version=kept)) == [0]
    for after, through in (place, None), (kept, None), (None, kept):
        with pytest.raises(Exception, match=f"ancestor|{MISSING}"):
            reader.read_between(used, after, through)
    assert numbers(reader.read_between(used, None, None)) == streamed(spark, used, tmp_path / "new", {}) == [0, 1, 2]
    with pytest.raises(Exception, match="expired or removed"):
        streamed(spark, used, tmp_path / "old", {})
    with pytest.raises(Exception, match=MISSING):
        streamed(spark, used, tmp_path / "timed", {"stream-from-timestamp": int(then.timestamp() * 1000)})


@pytest.fixture(scope="module")
def reference(site: local.Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Server]:
    """Apache's reference server, on which the engines have the same faults as in some tests that are expected to fail."""
    folder = tmp_path_factory.mktemp("reference")
    with reference_server(folder, local.free_port(), {}) as url:
        server = Server(site, url, "", folder)
        server.catalog.create_namespace("default")
        yield server


def test_on_apaches_server_a_stream_that_plans_ahead_starts_anew_once_its_snapshot_is_gone(reference: Server, tmp_path: pathlib.Path) -> None:
    """It goes on at the oldest snapshot, and so misses a row. The default planner fails."""
    name, spark = reference.new_table(), engines.Spark(reference.cluster, reference.url, "")
    table = name.removeprefix("default.")
    for folder, options in ("default", {}), ("ahead", PLANS_AHEAD):
        assert streamed(spark, table, tmp_path / folder, options) == list(range(10))
    for n in 10, 11:
        reference.append(name, (n, 0, n))
    loaded = reference.catalog.load_table(name)
    loaded.maintenance.expire_snapshots().by_ids([v.snapshot_id for v in loaded.snapshots() if v != loaded.current_snapshot()]).commit()
    with pytest.raises(Exception, match="expired or removed"):
        streamed(spark, table, tmp_path / "default", {})
    assert streamed(spark, table, tmp_path / "ahead", PLANS_AHEAD) == [*range(10), 11]


def test_on_apaches_server_a_time_before_the_oldest_snapshot_fails_a_changelog_but_misleads_a_stream(reference: Server, tmp_path: pathlib.Path) -> None:
    """In our bucket it is the other way round. See journal/r7-engines-limits.md."""
    name, spark, start = reference.new_table(), engines.Spark(reference.cluster, reference.url, ""), moment()
    table = name.removeprefix("default.")
    for n in 10, 11:
        reference.append(name, (n, 0, n))
    assert changes(spark, table, start_timestamp=start) == streamed(spark, table, tmp_path / "control", {"stream-from-timestamp": start}) == [10, 11]
    loaded = reference.catalog.load_table(name)
    loaded.maintenance.expire_snapshots().by_ids([v.snapshot_id for v in loaded.snapshots() if v != loaded.current_snapshot()]).commit()
    assert streamed(spark, table, tmp_path / "late", {"stream-from-timestamp": start}) == [11]
    with pytest.raises(Exception, match="Cannot find snapshot older than"):
        changes(spark, table, start_timestamp=start)


def test_on_apaches_server_pyiceberg_filters_an_earlier_snapshot_by_the_column_that_has_the_name_now(reference: Server) -> None:
    table = reference.catalog.load_table(reference.new_table())
    earlier = table.current_snapshot().snapshot_id
    table.update_schema().rename_column("v", "w").commit()
    table.update_schema().rename_column("lane", "v").commit()
    assert 1 in table.scan(snapshot_id=earlier).to_arrow()["v"].to_pylist()
    assert len(table.scan("v = 1", snapshot_id=earlier).to_arrow()) == 0
