"""Spark's streaming sink appends each micro-batch once, although it can't find its earlier commits among the snapshots."""

import contextlib
import json
import pathlib
import shutil
from collections.abc import Iterator
from typing import Any

import engines
import local
import pyspark
import pytest
import writers

pytestmark = pytest.mark.xdist_group("sinks")
INEXACT = "turntable.allow-inexact-repeats"


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Any]:
    with local.up(tmp_path_factory.mktemp("sinks"), 0) as cluster:
        yield cluster


class Sink:
    """A stream from a folder into a new table. Each start has another token, and goes to the next node. more has the expression of each further column."""

    def __init__(self, site: Any, name: str, directory: pathlib.Path, more: dict[str, str] | None = None, keyed: bool = False) -> None:
        self.site, self.name, self.directory, self.starts, self.more = site, name, directory, 0, more or {}
        columns = [{"name": "n", "type": "long", "required": keyed}, *({"name": column, "type": "struct<n:long,id:string>" if column == "s" else "string"} for column in self.more)]
        site.node(0).call("PUT", f"/v1/tables/{name}", json.dumps({"columns": columns, **({"key": ["n"]} if keyed else {})}))
        (directory / "source").mkdir()

    def feed(self, n: int, *others: int) -> None:
        (self.directory / "next").write_text("\n".join(json.dumps({"n": one}) for one in (n, *others)))
        (self.directory / "next").rename(self.directory / "source" / f"{n}.json")

    def start(self, mode: str = "append", checkpoint: str = "checkpoint", **options: int) -> Any:
        self.starts += 1
        engine = engines.Spark(self.site.token_only("write"), self.site.node(self.starts).url, "iceberg/rw")
        rows = engine.spark.readStream.schema("n long").options(**options).json(str(self.directory / "source"))
        if self.more:
            rows = rows.selectExpr("coalesce(n, 0) AS n", *(f"{value} AS {column}" for column, value in self.more.items()))
        if mode == "complete":
            rows = rows.selectExpr("max(n) AS n")
        return rows.writeStream.outputMode(mode).option("checkpointLocation", str(self.directory / checkpoint)).toTable(f"{engine.catalog}.default.{self.name}")

    def rows(self) -> list[int]:
        return sorted(json.loads(line)["n"] for line in self.site.node(0).call("GET", f"/v1/tables/{self.name}/rows").splitlines())


def drain(query: Any) -> None:
    try:
        query.processAllAvailable()
    finally:
        query.stop()


def repeat_inexactly(sink: Sink) -> Any:
    """Restarts a query whose last batch now has other values. Returns the query that goes on once the table allows that."""
    with pytest.raises(pyspark.errors.StreamingQueryException, match=f"which had other rows.*{INEXACT}=true"):
        drain(sink.start())
    writers.choose(sink.site.node(0), sink.name, {INEXACT: "true"})
    drain(query := sink.start())
    return query


def test_a_micro_batch_that_spark_repeats_after_a_crash_lands_once(site: Any, tmp_path: pathlib.Path) -> None:
    sink = Sink(site, "appended", tmp_path)
    query = sink.start()
    for n in range(3):
        sink.feed(n)
        query.processAllAvailable()
        site.node(0).append(sink.name, json.dumps({"n": 100 + n}))
    query.stop()
    (tmp_path / "checkpoint" / "commits" / "2").unlink()  # as if the driver had died just after the table took the batch
    (tmp_path / "checkpoint" / "commits" / ".2.crc").unlink(missing_ok=True)
    sink.feed(3)
    drain(query := sink.start())
    assert [progress.batchId for progress in query.recentProgress if progress.numInputRows] == [2, 3]
    assert sink.rows() == [0, 1, 2, 3, 100, 101, 102]

    drain(sink.start(checkpoint="another query"))
    assert sink.rows() == [0, 0, 1, 1, 2, 2, 3, 3, 100, 101, 102]


def test_a_replay_is_refused_while_a_renamed_table_has_it_and_lands_once_that_is_dropped(site: Any, tmp_path: pathlib.Path) -> None:
    sink, node = Sink(site, "replayed", tmp_path), site.node(0)
    for n in range(3):
        sink.feed(n)
        drain(sink.start())
        if n == 0:
            shutil.copytree(tmp_path / "checkpoint", tmp_path / "copy")
    node.call("PATCH", f"/v1/tables/{sink.name}", json.dumps({"name": "replayed_old"}))
    node.create(sink.name, [{"name": "n", "type": "long"}])
    with pytest.raises(pyspark.errors.StreamingQueryException, match="in another table that had this name"):
        drain(sink.start(checkpoint="copy", maxFilesPerTrigger=1))
    assert sink.rows() == []
    node.call("DELETE", "/v1/tables/replayed_old")
    drain(sink.start(checkpoint="copy", maxFilesPerTrigger=1))
    assert sink.rows() == [1, 2]


def test_a_sink_that_overwrites_is_refused(site: Any, tmp_path: pathlib.Path) -> None:
    sink = Sink(site, "overwritten", tmp_path)
    site.node(0).append(sink.name, json.dumps({"n": 100}))
    sink.feed(0)
    with pytest.raises(pyspark.errors.StreamingQueryException, match="output mode append"):
        drain(sink.start("complete"))
    assert sink.rows() == [100]


def plan_anew(sink: Sink, first: list[int], other: list[int]) -> Any:
    """Lands 0 and then the first rows, and starts a query that gives their batch's number to the other ones."""
    sink.feed(0)
    drain(sink.start())
    shutil.copytree(sink.directory / "checkpoint", sink.directory / "copy")
    sink.feed(*first)
    drain(sink.start())
    (sink.directory / "source" / f"{first[0]}.json").unlink()
    sink.feed(*other)
    return sink.start(checkpoint="copy")


@pytest.mark.parametrize("first, other, more", [([1], [2], {}), ([1, 2], [2, 3], {"depot": "'Leeds'", "id": "uuid()"})], ids=["one column", "several"])
def test_a_micro_batch_with_as_many_other_rows_is_not_dropped(site: Any, tmp_path: pathlib.Path, first: list[int], other: list[int], more: dict[str, str]) -> None:
    sink = Sink(site, f"replanned{len(first)}", tmp_path, more)
    with pytest.raises(pyspark.errors.StreamingQueryException, match="which had other rows"):
        drain(plan_anew(sink, first, other))
    assert sink.rows() == [0, *first]


@pytest.mark.parametrize("keyed", [False, True])
@pytest.mark.parametrize("exact", [True, False])
def test_a_repeat_may_follow_a_delete_and_an_alteration(site: Any, tmp_path: pathlib.Path, keyed: bool, exact: bool) -> None:
    value = "string(n)" if exact else "uuid()"
    sink = Sink(site, f"random{int(keyed)}{int(exact)}", tmp_path, {"id": value, "at": "string(current_timestamp())", "s": f"named_struct('n', n, 'id', {value})"}, keyed)
    sink.feed(1, 2, 3, 3)
    drain(sink.start())
    site.node(0).call("DELETE", f"/v1/tables/{sink.name}/rows?where=n.eq.2")
    site.node(0).call("POST", f"/v1/tables/{sink.name}/columns", json.dumps({"name": "later", "type": "string"}))
    site.node(0).call("POST", f"/v1/tables/{sink.name}/columns", json.dumps({"name": "nested", "type": "struct<a:list<long>,b:map<string,long>>"}))
    shutil.rmtree(tmp_path / "checkpoint" / "commits")
    if exact:
        sink.more |= {"later": "string(null)", "nested": "cast(null AS struct<a:array<long>,b:map<string,long>>)"}
        drain(query := sink.start())
    else:
        sink.more |= {"later": "'new'", "nested": "named_struct('a', array(n, 2), 'b', map('k', n))"}
        query = repeat_inexactly(sink)
    assert [progress.batchId for progress in query.recentProgress if progress.numInputRows] == [0]
    assert sink.rows() == ([1, 3] if keyed else [1, 3, 3])


@pytest.mark.parametrize("keyed", [False, True])
def test_a_later_batch_is_compared_with_its_own_rows(site: Any, tmp_path: pathlib.Path, keyed: bool) -> None:
    sink = Sink(site, f"later{int(keyed)}", tmp_path, {"id": "string(n)"}, keyed)
    land(sink, [0], [1, 2])
    site.node(0).append(sink.name, json.dumps({"n": 2, "id": "a depot's"}))
    for name in "1", ".1.crc":
        (tmp_path / "checkpoint" / "commits" / name).unlink()
    drain(query := sink.start())
    assert [progress.batchId for progress in query.recentProgress if progress.numInputRows] == [1]
    (tmp_path / "source" / "1.json").unlink()
    sink.feed(3, 4)
    with pytest.raises(pyspark.errors.StreamingQueryException, match="which had other rows"):
        drain(sink.start(checkpoint="copy"))
    assert sink.rows() == ([0, 1, 2] if keyed else [0, 1, 2, 2])


def test_a_micro_batch_with_as_many_other_rows_is_not_dropped_for_a_former_tables(site: Any, tmp_path: pathlib.Path) -> None:
    sink, node = Sink(site, "rotated", tmp_path), site.node(0)
    land(sink, [0], [1])
    (tmp_path / "source" / "1.json").unlink()
    sink.feed(2)
    node.call("PATCH", f"/v1/tables/{sink.name}", json.dumps({"name": "rotated_old"}))
    node.create(sink.name, [{"name": "n", "type": "long"}])
    with pytest.raises(pyspark.errors.StreamingQueryException, match="which had other rows"):
        drain(sink.start(checkpoint="copy"))
    assert sink.rows() == []


def test_a_micro_batch_whose_one_row_is_partly_the_same_is_not_dropped(site: Any, tmp_path: pathlib.Path) -> None:
    sink = Sink(site, "alike", tmp_path, {"depot": "'Leeds'"})
    query = plan_anew(sink, [1], [2])
    with contextlib.suppress(pyspark.errors.StreamingQueryException):
        drain(query)
        assert sink.rows() == [0, 1, 2]


def land(sink: Sink, *batches: list[int]) -> None:
    """Lands each batch, and keeps a copy of the checkpoint from after the first."""
    for batch in batches:
        sink.feed(*batch)
        drain(sink.start())
        if batch is batches[0]:
            shutil.copytree(sink.directory / "checkpoint", sink.directory / "copy")


@pytest.mark.parametrize("name, landed", [
    ("same_sensors", [[0, 1], [2, 3]]),
    ("not_the_last", [[0, 2], [4, 5], [6, 7]]),
    ("by_chance", [[0, 2], [4, 5]]),
], ids=["in every batch", "before the last batch", "by chance"])
def test_a_micro_batch_with_other_rows_is_refused_though_a_column_agrees(site: Any, tmp_path: pathlib.Path, name: str, landed: list[list[int]]) -> None:
    sink = Sink(site, name, tmp_path, {"sensor": "string(n % 2)"})
    land(sink, *landed)
    for batch in landed[1:]:
        (tmp_path / "source" / f"{batch[0]}.json").unlink()
    sink.feed(10, 11)
    with pytest.raises(pyspark.errors.StreamingQueryException, match="which had other rows"):
        drain(sink.start(checkpoint="copy"))
    assert sink.rows() == [n for batch in landed for n in batch]


@pytest.mark.parametrize("name, last, more", [
    ("random_number", [1], {"depot": "'Leeds'", "lot": "string(rand())"}),
    ("random_numbers", [1, 2], {"lot": "string(rand())"}),
    ("only_the_id_is_new", [0], {"id": "uuid()"}),
])
def test_the_last_micro_batch_is_repeated_with_other_random_values_only_if_the_table_allows_it(site: Any, tmp_path: pathlib.Path, name: str, last: list[int], more: dict[str, str]) -> None:
    sink = Sink(site, name, tmp_path, more)
    land(sink, [0])
    (tmp_path / "source" / "last.json").write_text("\n".join(json.dumps({"n": n}) for n in last))
    drain(sink.start())
    for note in "1", ".1.crc":
        (tmp_path / "checkpoint" / "commits" / note).unlink(missing_ok=True)
    query = repeat_inexactly(sink)
    assert [progress.batchId for progress in query.recentProgress if progress.numInputRows] == [1]
    assert sink.rows() == [0, *last]
