"""A commit means what its statements would have meant one after the other, or it is refused and changes nothing."""

import contextlib
import json
import random
import time
import uuid
from collections.abc import Iterator
from typing import Any

import local
import pyarrow
import pytest
import writers
from proxy import Proxy
from pyiceberg.exceptions import BadRequestError, CommitFailedException
from pyiceberg.types import LongType
from test_overwrites import NOT_ALLOWED, REFUSED
from test_statements import TEN, cluster_with, new_table
from writers import OVERWRITABLE, append, commits_in, rows_in

pytestmark = [pytest.mark.xdist_group("transactions"), pytest.mark.filterwarnings("ignore:Merge on read", "ignore:Delete operation did not match")]
arrow = writers.PyIceberg.arrow
TWICE, LOSES = "a second row of a key", "would be dropped at once"


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[local.Cluster]:
    yield from cluster_with(tmp_path_factory.mktemp("transactions"), "30s")


def keyed_table(site: local.Cluster, rows: list[Any], **more: str) -> tuple[str, local.Node]:
    table, node = "t" + uuid.uuid4().hex, site.node(1)
    columns = [{**column, "required": column["name"] in ("n", *more.values())} for column in writers.COLUMNS]
    node.call("PUT", f"/v1/tables/{table}", json.dumps({"columns": columns, "key": ["n"], **more}))
    append(node, table, rows)
    return table, node


@pytest.mark.parametrize("keyed", [False, True])
@pytest.mark.parametrize("seed", range(12))
def test_pyicebergs_random_transactions_touch_only_the_rows_that_they_name(site: local.Cluster, seed: int, keyed: bool) -> None:
    dice = random.Random(seed)
    table, node = keyed_table(site, TEN) if keyed else new_table(site)
    writers.choose(node, table, OVERWRITABLE)
    old, new, saw_twice = list(TEN), [], False
    transaction = writers.PyIceberg(site, site.urls[0]).load(table).transaction()
    for _ in range(5):
        kind, rows = dice.choice(["append", "delete", "overwrite"]), [(n, dice.randrange(2), n) for n in dice.sample(range(13), 2)]
        if kind != "append":
            keys = [row[0] for row in rows[:1 + (kind == "overwrite")]]
            saw_twice |= len({row[0] for row in old + new}) < len(old + new)
            transaction.delete(f"n IN ({', '.join(map(str, keys))})")
            old, new = ([row for row in some if row[0] not in keys] for some in (old, new))
        if kind != "delete":
            transaction.append(arrow(rows))
            new += rows
    try:
        transaction.commit_transaction()
    except Exception as error:  # noqa: BLE001
        assert keyed and saw_twice and TWICE in str(error) and rows_in(node, table) == TEN
        return
    assert rows_in(node, table) == sorted({row[0]: row for row in old + new}.values() if keyed else old + new)
    assert [commit[1:] for commit in commits_in(node, table)] == [(len(new), len(TEN) - len(old))]


@pytest.mark.parametrize("statements, want", [
    ("UPDATE {0} SET v = v - 1 WHERE n = 1; UPDATE {0} SET v = v + 1 WHERE n = 2; UPDATE {0} SET lane = 5", [(1, 5, 0), (2, 5, 3)]),
    ("INSERT INTO {0} VALUES (3, 0, 3), (4, 0, 4); DELETE FROM {0} WHERE n IN (1, 3)", [(2, 0, 2), (4, 0, 4)]),
    ("INSERT INTO {0} VALUES (1, 0, 7); INSERT INTO {0} VALUES (1, 0, 8)", [(1, 0, 8), (2, 0, 2)]),
    ("INSERT INTO {0} VALUES (1, 0, 7); UPDATE {0} SET lane = 5 WHERE v = 1", None),
    ("INSERT INTO {0} VALUES (3, 0, 7); INSERT INTO {0} VALUES (3, 0, 8); DELETE FROM {0} WHERE v = 8", None),
    ("UPDATE {0} SET n = 2 WHERE n = 1; DELETE FROM {0} WHERE v = 1", None),
])
def test_duckdbs_transaction_is_refused_only_if_it_saw_a_key_twice(site: local.Cluster, statements: str, want: Any) -> None:
    (table, node), engine = keyed_table(site, TEN[1:3]), writers.DuckDB(site, site.urls[0])
    engine.run(f"BEGIN; {statements.format(engine.name(table))}")
    if want:
        engine.run("COMMIT")
    else:
        with pytest.raises(Exception, match=TWICE):
            engine.run("COMMIT")
    assert rows_in(node, table) == (want or TEN[1:3])


def test_javas_transaction_lands_its_appends_in_order(site: local.Cluster) -> None:
    (table, node), spark = keyed_table(site, TEN[:1]), writers.Spark(site, site.urls[0])
    loaded, iceberg = spark.load(table), spark.spark._jvm.org.apache.iceberg
    transaction = loaded.newTransaction()
    for v in (7, 8, 9):
        file = iceberg.encryption.EncryptedFiles.plainAsEncryptedOutput(loaded.io().newOutputFile(loaded.locationProvider().newDataLocation(f"{v}.parquet")))
        writer = iceberg.data.GenericFileWriterFactory.Builder(loaded).build().newDataWriter(file, loaded.spec(), None)
        writer.write(iceberg.SingleValueParser.fromJson(loaded.schema().asStruct(), json.dumps({"1": 0, "2": 0, "3": v})))
        writer.close()
        transaction.newAppend().appendFile(writer.toDataFile()).commit()
    transaction.commitTransaction()
    assert rows_in(node, table) == [(0, 0, 9)]


@pytest.mark.parametrize("change", ["lane = 4", "n = 2, lane = 6", "n = 3, lane = 6"], ids=["its own removal", "another key's row", "another key's removal"])
def test_an_update_whose_row_would_lose_is_refused(site: local.Cluster, change: str) -> None:
    rows = [(1, 9, 1), (2, 7, 2)]
    (table, node), engine = keyed_table(site, rows, newest_by="lane"), writers.DuckDB(site, site.urls[0])
    node.append(table, '{"n": 1, "lane": 5, "_turntable_deleted": true}\n{"n": 3, "lane": 7, "_turntable_deleted": true}\n')
    with pytest.raises(Exception, match=LOSES):
        engine.run(f"UPDATE {engine.name(table)} SET {change} WHERE n = 1")
    engine.insert(table, [(3, 6, 0)])  # An INSERT may lose, like any write.
    assert rows_in(node, table) == rows


@pytest.mark.parametrize("change, changes", [("v = 5", [(1, 9, 1), (1, 9, 5)]), ("lane = 4", [(1, 4, 1)]), ("n = 2", [(2, 9, 1)])])
def test_a_keyed_tables_changes_lead_to_its_rows_after_an_update(site: local.Cluster, change: str, changes: list[Any]) -> None:
    (table, node), engine = keyed_table(site, [(1, 9, 1)], newest_by="lane"), writers.DuckDB(site, site.urls[0])
    engine.run(f"UPDATE {engine.name(table)} SET {change}")
    assert [(r["n"], r["lane"], r["v"]) for r in map(json.loads, node.call("GET", f"/v1/tables/{table}/rows?after=0").splitlines())] == changes


def test_an_insert_into_a_keyed_table_conflicts_only_over_its_own_keys(site: local.Cluster) -> None:
    (table, node), engine = keyed_table(site, TEN[:2]), writers.PyIceberg(site, site.urls[0], "write")
    first, second = engine.load(table), engine.load(table)
    append(node, table, [(1, 0, 50)])
    first.append(arrow([(0, 0, 7)]))
    first.append(arrow([(0, 0, 8)]))
    with pytest.raises(Exception, match=REFUSED):
        second.append(arrow([(1, 0, 9)]))
    assert rows_in(node, table) == [(0, 0, 8), (1, 0, 50)]


def test_a_cached_session_changes_its_own_keys_again_and_again(site: local.Cluster) -> None:
    (table, node), spark = keyed_table(site, TEN[:1]), writers.Spark(site, site.urls[0], cached=True)
    for _ in range(2):
        spark.insert(table, [(1, 0, 1)])
        spark.update(table, "n = 0", 1)
        spark.merge(table, [(1, 0, 5), (2, 0, 6)])
    assert rows_in(node, table) == [(0, 0, 2), (1, 0, 5), (2, 0, 6)]


@pytest.mark.parametrize("kind", [writers.PyIceberg, writers.Spark])
@pytest.mark.parametrize("arrivals, lands", [([1], False), ([100, 1], False), ([100, 101], True)])
def test_a_row_that_arrives_just_before_any_try_is_checked(site: local.Cluster, kind: Any, arrivals: list[int], lands: bool) -> None:
    (table, node), left = new_table(site), list(arrivals)

    def arrive() -> None:
        append(node, table, [(left.pop(0), 1, 0)])
        proxy.before = arrive if left else None

    with Proxy(site.urls[0], arrive) as proxy:
        if lands:
            kind(site, proxy.url).delete(table, "n = 1")
        else:
            with pytest.raises(Exception, match="Found conflicting files|Added data files were found"):
                kind(site, proxy.url).delete(table, "n = 1")
        assert proxy.statuses == [409] * len(arrivals) + [200] * lands
    assert rows_in(node, table, "lane.eq.0") == [row for row in TEN if not lands or row[0] != 1]


@pytest.mark.parametrize("rows", [
    [(1, 9, 5)], [(1, 9, 5), (4, 9, 5), (5, 9, 5)], [], [(1, 9, 5), (3, 9, 5)],
], ids=["fewer rows", "more rows", "no rows", "a successor for each"])
def test_an_overwrite_of_a_part_takes_no_depots_row_that_it_may_have_missed(site: local.Cluster, rows: list[Any]) -> None:
    (table, node), engine = new_table(site, [(1, 9, 0), (2, 8, 0)]), writers.PyIceberg(site, site.urls[0])
    append(node, table, [(3, 9, 0)])
    with pytest.raises(Exception, match=NOT_ALLOWED):
        engine.load(table).overwrite(arrow(rows), "lane = 9")
    assert rows_in(node, table, "lane.eq.9") == [(1, 9, 0), (3, 9, 0)]
    writers.choose(node, table, OVERWRITABLE)
    engine.load(table).overwrite(arrow(rows), "lane = 9")
    assert rows_in(node, table, "lane.eq.9") == rows


def test_an_upsert_needs_no_property_for_new_keys_or_an_engines_rows(site: local.Cluster) -> None:
    (table, node), engine = new_table(site), writers.PyIceberg(site, site.urls[0])
    engine.merge(table, [(10, 0, 1), (11, 0, 1)])
    engine.merge(table, [(10, 0, 2), (12, 0, 2)])
    with pytest.raises(BadRequestError, match=NOT_ALLOWED):
        engine.merge(table, [(0, 0, 3), (10, 0, 3)])
    assert rows_in(node, table) == [*TEN, (10, 0, 2), (11, 0, 1), (12, 0, 2)]


def test_an_overwrite_of_a_part_that_was_read_as_empty_takes_no_rows_without_successors(site: local.Cluster) -> None:
    (table, node), engine = new_table(site), writers.PyIceberg(site, site.urls[0])
    assert writers.DuckDB(site, site.urls[2]).select(table, "lane = 9") == []
    append(node, table, arrived := [(10, 9, 0), (11, 9, 0)])
    with pytest.raises(BadRequestError, match=NOT_ALLOWED):
        engine.load(table).overwrite(arrow([(n, 9, 0) for n in range(20, 25)]), "lane = 9")
    assert rows_in(node, table) == TEN + arrived


def test_an_overwrite_of_a_part_that_was_read_as_empty_loses_no_row(site: local.Cluster) -> None:
    (table, node), engine = new_table(site), writers.PyIceberg(site, site.urls[0])
    read = engine.select(table, "lane = 9")
    append(node, table, [(10, 9, 0)])
    with contextlib.suppress(BadRequestError):
        engine.load(table).overwrite(arrow([*read, (11, 9, 0)]), "lane = 9")
    assert (10, 9, 0) in rows_in(node, table)


def test_a_transaction_that_rewrites_its_own_overwrite_loses_no_row(site: local.Cluster) -> None:
    (table, node), engine = new_table(site), writers.PyIceberg(site, site.urls[0])
    read = engine.select(table, "lane = 9")
    append(node, table, [(10, 9, 0)])
    with contextlib.suppress(BadRequestError), engine.load(table).transaction() as transaction:
        transaction.overwrite(arrow([*read, (11, 9, 1), (12, 9, 1), (13, 9, 1)]), "lane = 9")
        transaction.delete("n = 13")
    assert (10, 9, 0) in rows_in(node, table)


@pytest.mark.parametrize("keyed", [False, True])
@pytest.mark.parametrize("seed", range(8))
def test_a_transaction_of_upserts_lands_though_they_rewrite_each_other(site: local.Cluster, seed: int, keyed: bool) -> None:
    dice, want = random.Random(seed), {row[0]: row for row in TEN}
    table, node = keyed_table(site, TEN[:5]) if keyed else new_table(site, TEN[:5])
    append(node, table, TEN[5:])
    writers.choose(node, table, OVERWRITABLE)
    with writers.PyIceberg(site, site.urls[0]).load(table).transaction() as transaction:
        for v in range(100, 104):
            rows = [(n, 0, v) for n in dice.sample(range(6, 13), dice.randint(1, 4))]
            transaction.upsert(arrow(rows), ["n"])
            want |= {row[0]: row for row in rows}
    assert rows_in(node, table) == sorted(want.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like another job's append: journal/r6-late-commit-after-its-rerun.md")
def test_a_late_commit_gives_way_to_a_rerun_with_other_values(site: local.Cluster) -> None:
    (table, node), engine = new_table(site), writers.PyIceberg(site, site.urls[0])
    late = engine.load(table).transaction()
    late.append(arrow([(10, 0, 1)]))
    time.sleep(5)
    engine.insert(table, [(10, 0, 2)])
    with contextlib.suppress(CommitFailedException):
        late.commit_transaction()
    assert rows_in(node, table, "n.eq.10") == [(10, 0, 2)]


def test_a_client_that_still_waits_lands_the_same_rows_by_its_retry(site: local.Cluster) -> None:
    (table, node), engine = new_table(site), writers.PyIceberg(site, site.urls[0])
    slow = engine.load(table).transaction()
    slow.append(arrow([(10, 0, 1)]))
    time.sleep(5)
    engine.insert(table, [(10, 0, 1)])
    slow.commit_transaction()
    assert rows_in(node, table, "n.eq.10") == [(10, 0, 1)] * 2


@pytest.mark.parametrize("kind", writers.ALL)
def test_a_merge_that_only_inserts_sends_the_commit_of_an_insert(site: local.Cluster, kind: Any) -> None:
    """journal/r7-engines-limits.md rests on this."""
    def sent(statement: Any) -> Any:
        table, _ = keyed_table(site, TEN)
        statement(table)
        commit = json.loads(proxy.commits[-1][1])
        commit = commit.get("table-changes", [commit])[0]
        summaries = [update["snapshot"]["summary"] for update in commit["updates"] if "snapshot" in update]
        kinds = [part.get("action") or part["type"] for part in commit["requirements"] + commit["updates"]]
        return kinds, [{key: value for key, value in summary.items() if "size" not in key} for summary in summaries]

    with Proxy(site.urls[0]) as proxy:
        engine, rows = kind(site, proxy.url), [(10, 0, 1)]
        merge = "MERGE INTO {} t USING (SELECT 10 AS n, 0 AS lane, 1 AS v) s ON t.n = s.n WHEN NOT MATCHED THEN INSERT (n, lane, v) VALUES (s.n, s.lane, s.v)"
        if kind is writers.PyIceberg:
            merged = sent(lambda table: engine.load(table).upsert(arrow(rows), ["n"], when_matched_update_all=False))
            assert merged == sent(lambda table: engine.load(table).append(arrow(rows)))
        else:
            assert sent(lambda table: engine.run(merge.format(engine.name(table)))) == sent(lambda table: engine.insert(table, rows))


def test_an_upsert_on_two_columns_replaces_depots_rows(site: local.Cluster) -> None:
    table, node = new_table(site, [(1, 1, 0), (1, 2, 0), (3, 3, 0)], properties=OVERWRITABLE)
    append(node, table, [(2, 1, 0), (2, 2, 7)])
    rows = [(1, 1, 7), (1, 2, 7), (2, 1, 7), (2, 2, 0), (4, 4, 0)]
    writers.PyIceberg(site, site.urls[0]).load(table).upsert(arrow(rows), ["n", "lane"])
    assert rows_in(node, table) == sorted([*rows, (3, 3, 0)])


def test_a_field_is_null_for_pyiceberg_where_its_struct_is_and_a_required_one_nowhere(site: local.Cluster) -> None:
    table, node = new_table(site, None, [{"name": "n", "type": "long"}, {"name": "s", "type": "struct<t:struct<g:long>,r:long not null>", "required": True}])
    node.append(table, '{"n": 1, "s": {"t": {"g": 1}, "r": 0}}\n{"n": 2, "s": {"r": 0}}\n{"n": 3, "s": {"t": {"g": 500}, "r": 0}}\n')
    loaded = writers.PyIceberg(site, site.urls[0]).load(table)
    loaded.update_schema().add_column(("s", "more"), LongType()).commit()
    assert [loaded.scan(f"s.t.g IS {what}").to_arrow()["n"].to_pylist() for what in ("NULL", "NOT NULL")] == [[2], [1, 3]]
    loaded.delete("s.t.g < 100")
    with pytest.raises(Exception, match="BadRequest|non-nullable"):
        loaded.append(pyarrow.Table.from_pylist([{"n": 4, "s": {"t": {}}}], loaded.schema().as_arrow()))
    assert loaded.scan().to_arrow()["n"].to_pylist() == [2, 3]
    assert commits_in(node, table) == [("delete", 0, 1)]
