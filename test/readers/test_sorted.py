"""Engines read the sorted copies of a table's files, and change just the rows that they mean, while the nodes keep the order of landing."""

import itertools
import json
import pathlib
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any

import engines
import local
import pyarrow.fs
import pyarrow.parquet
import pytest
import writers

pytestmark = [pytest.mark.xdist_group("sorted"), pytest.mark.filterwarnings("ignore:Merge on read is not yet supported")]
names = (f"sorted{i}" for i in itertools.count())
ROWS, LANES, PATIENCE = 20_000, 7, 240


def running(directory: pathlib.Path, epoch: str) -> Iterator[Any]:
    """Every file is large enough to be sorted."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TURNTABLE_EPOCH_LENGTH", epoch)
        patch.setenv("TURNTABLE_FILE_BYTES", str(256 << 10))
        with local.up(directory, 0, "--nodes", "2") as cluster:
            patch.undo()
            cluster.directory = directory
            yield cluster


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Any]:
    """A statement has a minute and a half."""
    yield from running(tmp_path_factory.mktemp("sorted"), "3s")


@pytest.fixture
def quick_site(tmp_path: pathlib.Path) -> Iterator[Any]:
    yield from running(tmp_path, "1s")


def wait_for(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


class Sorted:
    """A table whose rows were all there before it got its order."""

    def __init__(self, cluster: Any) -> None:
        self.cluster, self.node, self.name = cluster, cluster.node(1), next(names)
        self.rows = [(n, n * 5 % LANES, n * 7919 % 1000) for n in range(ROWS)]
        self.node.create(self.name, writers.COLUMNS)
        writers.choose(self.node, self.name, writers.OVERWRITABLE)
        writers.append(self.node, self.name, self.rows)
        self.sort_by("lane", "v")

    def call(self, method: str, path: str = "", **body: Any) -> Any:
        return json.loads(self.node.call(method, f"/v1/tables/{self.name}{path}", json.dumps(body) if body else None) or "{}")

    def sort_by(self, *terms: str) -> None:
        assert self.call("PATCH", sort_by=terms)["sort_by"] == list(terms)
        self.await_sorting()

    def await_sorting(self) -> None:
        wait_for(lambda: self.call("GET").get("unsorted_rows") == 0)

    def load(self) -> Any:
        return engines.PyIceberg(self.cluster, self.node.url).catalog.load_table(f"default.{self.name}")

    def stored(self, *columns: str) -> list[tuple[int, ...]]:
        """Returns the rows of the one file that engines are shown, as they lie in it."""
        (task,) = self.load().scan().plan_files()
        file = pyarrow.parquet.read_table(task.file.file_path.removeprefix("s3://"), filesystem=local.file_system(self.cluster.store))
        return list(zip(*(file[column].to_pylist() for column in columns), strict=True))

    def verify(self) -> None:
        subprocess.run([local.BINARY, "verify", self.name, "--dir", self.cluster.directory], check=True)


@pytest.fixture(scope="module")
def holed(site: Any) -> Sorted:
    table = Sorted(site)
    table.call("DELETE", "/rows?where=v.lt.30")
    table.rows = [row for row in table.rows if row[2] >= 30]
    return table


@pytest.mark.parametrize("kind", engines.ALL)
def test_an_engine_reads_sorted_files_without_their_deleted_rows(site: Any, holed: Sorted, kind: Any) -> None:
    engine = kind(site.token_only(), site.urls[0])
    for where, want in ("true", holed.rows), ("lane = 3", [row for row in holed.rows if row[1] == 3]):
        assert sorted((r["n"], r["lane"], r["v"]) for r in engine.read(holed.name, where).to_pylist()) == want


def test_no_engine_takes_an_unsorted_file_for_a_sorted_one(site: Any, holed: Sorted) -> None:
    name, node, cluster = next(names), site.node(0), site.token_only()
    node.create(name, writers.COLUMNS)
    node.call("PATCH", f"/v1/tables/{name}", '{"sort_by": ["lane", "v"]}')
    writers.append(node, name, holed.rows)
    want = sorted((lane, v) for _, lane, v in holed.rows)[:50]
    query, clickhouse = "SELECT lane, v FROM {} ORDER BY lane NULLS FIRST, v NULLS FIRST LIMIT 50", engines.ClickHouse(cluster, node.url)
    assert [(r["lane"], r["v"]) for r in clickhouse.select(query.format(f"{clickhouse.database}.`default.{name}`")).to_pylist()] == want
    assert engines.DuckDB(cluster, node.url).db.execute(query.format(f"turntable.default.{name}")).fetchall() == want
    spark = engines.Spark(cluster, node.url)
    assert list(map(tuple, spark.spark.sql(query.format(f"{spark.catalog}.default.{name}")).collect())) == want


def test_only_engines_see_the_order(holed: Sorted) -> None:
    stored = holed.stored("lane", "v", "n")
    assert stored == sorted(stored)
    assert len(stored) == ROWS
    assert [(f.source_id, str(f.transform)) for f in holed.load().sort_order().fields] == [(2, "identity"), (3, "identity")]
    landed = holed.node.call("GET", f"/v1/tables/{holed.name}/rows?after=0").splitlines()
    assert [json.loads(line)["n"] for line in landed] == [row[0] for row in holed.rows]
    holed.verify()


@pytest.mark.parametrize("kind", writers.ALL)
def test_a_statement_changes_just_its_rows(site: Any, kind: Any) -> None:
    engine, table = kind(site, site.urls[0]), Sorted(site)
    table.call("DELETE", "/rows?where=v.eq.500")
    engine.delete(table.name, "lane = 2 AND n < 9000")
    engine.update(table.name, "n >= 100 AND n < 200", 5000)
    want = [(n, lane, v + 5000 * (100 <= n < 200)) for n, lane, v in table.rows if v != 500 and not (lane == 2 and n < 9000)]
    assert writers.rows_in(table.node, table.name) == want
    assert engine.select(table.name) == want


def test_a_live_copy_is_sorted_too(site: Any) -> None:
    table = Sorted(site)
    table.call("DELETE", "/rows?where=v.lt.500")
    want = sorted((lane, v, n) for n, lane, v in table.rows if v >= 500)
    wait_for(lambda: table.stored("lane", "v", "n") == want)
    engine = writers.DuckDB(site, site.urls[0])
    engine.delete(table.name, "n < 1000")
    assert engine.select(table.name) == writers.rows_in(table.node, table.name) == [r for r in table.rows if r[2] >= 500 and r[0] >= 1000]
    table.verify()


def test_the_order_follows_its_columns_and_can_be_turned_off(quick_site: Any) -> None:
    table = Sorted(quick_site)
    table.call("PATCH", "/columns/v", name="value")
    assert table.call("GET")["sort_by"] == ["lane", "value"]
    table.call("DELETE", "/columns/lane")
    assert table.call("GET")["sort_by"] == ["value"]
    table.await_sorting()
    assert table.stored("value", "n") == sorted((v, n) for n, _, v in table.rows)
    assert "sort_by" not in table.call("PATCH", sort_by=None)
    wait_for(lambda: table.stored("n") == [(n,) for n in range(ROWS)])
    assert table.load().sort_order().is_unsorted


@pytest.mark.parametrize(
    ("more", "terms", "why"),
    [
        ({"key": ["n"]}, ["lane"], "with a key"),
        ({}, ["other"], "no column"),
        ({}, ["day(lane)"], "needs a timestamp"),
        ({}, ["year(lane)"], "knows hour, day and month"),
        ({}, ["v", "v"], "twice"),
        ({}, ["v"] * 9, "may have 8 terms"),
        ({}, "v", "must be JSON such as"),
    ],
)
def test_a_bad_order_is_refused(site: Any, more: dict[str, Any], terms: Any, why: str) -> None:
    node, path = site.node(0), f"/v1/tables/{next(names)}"
    node.call("PUT", path, json.dumps({"columns": writers.COLUMNS, **more}))
    with pytest.raises(RuntimeError, match=f"400.*{why}"):
        node.call("PATCH", path, json.dumps({"sort_by": terms}))
    assert "sort_by" not in json.loads(node.call("GET", path))
