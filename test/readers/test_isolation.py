"""With no setting and no property, a statement that has missed rows is refused, and changes nothing."""

import concurrent.futures

import pytest
import writers
from pyiceberg.exceptions import CommitFailedException, ValidationException
from pyspark.sql import functions
from test_overwrites import (  # noqa: F401
    NOT_ALLOWED,
    REFUSED,
    SELF_MERGE,
    Busy,
    insert_from_a_thread,
    proxy,
    site,
)
from test_readers import wait_until
from test_statements import TEN, kinds, new_table
from writers import OVERWRITABLE, SNAPSHOT, append, commits_in, rows_in

pytestmark = [pytest.mark.xdist_group("isolation"), pytest.mark.filterwarnings("ignore:Merge on read", "ignore:Delete operation did not match")]
FOUND = "Found conflicting files|Added data files were found"  # as Java and PyIceberg say


@pytest.mark.parametrize("statement", [
    lambda spark, table: spark.delete(table, "n = 1"),
    lambda spark, table: spark.update(table, "n = 10", 1),
    lambda spark, table: spark.merge(table, [(10, 0, 99)]),
], ids=["delete", "update", "merge"])
def test_sparks_cache_hides_no_row_from_a_statement(site, statement):  # noqa: F811
    table, node = new_table(site)
    spark = writers.Spark(site, site.urls[0], cached=True)
    spark.select(table)
    append(node, table, [(1, 1, 1), (10, 1, 1)])
    with pytest.raises(Exception, match=FOUND):
        statement(spark, table)
    assert commits_in(node, table) == []
    statement(spark, table)
    assert len({(1, 1, 1), (10, 1, 1)} & set(rows_in(node, table))) == 1


def test_a_subquery_of_sparks_reads_the_version_that_its_statement_changes(site, proxy):  # noqa: F811
    busy = Busy(site, proxy)
    with pytest.raises(Exception, match=FOUND):
        busy.spark.delete(busy.table, f"n = (SELECT max(n) FROM {busy.name})")
    assert busy.rows() == TEN + busy.arrived


def test_a_cached_merge_from_the_table_itself_doubles_no_row_of_another_thread(site, proxy):  # noqa: F811
    (table, node), (other, _) = new_table(site), new_table(site, TEN[:1])
    spark = writers.Spark(site, proxy.url, cached=True)
    insert_from_a_thread(spark, table, proxy, (10, 0, 10))  # while the statement loads the other table
    with pytest.raises(Exception, match=FOUND):
        spark.run(SELF_MERGE.replace("SELECT * FROM {0}", f"SELECT a.* FROM {spark.name(other)} b, {{0}} a").format(spark.name(table)))
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


@pytest.mark.parametrize("kind", writers.ALL)
def test_of_two_merges_of_one_new_key_one_is_refused(site, proxy, kind):  # noqa: F811
    table, node = new_table(site, properties=writers.updatable_by(kind))
    proxy.before = lambda: writers.DuckDB(site, site.urls[1]).merge(table, [(2, 0, 2), (10, 0, 10)])
    with pytest.raises(Exception, match=f"{FOUND}|{REFUSED}"):
        kind(site, proxy.url).merge(table, [(1, 0, 99), (3, 0, 99), (10, 0, 99)])
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


@pytest.mark.parametrize("tells, level, lands", [(False, None, False), (True, None, True), (False, "SNAPSHOT", True), (True, "serializable", False)])
def test_snapshot_isolation_is_the_users_choice(site, proxy, tells, level, lands):  # noqa: F811
    busy = Busy(site, proxy, tells=tells)
    if level:
        busy.spark.run(f"ALTER TABLE {busy.name} SET TBLPROPERTIES ('write.update.isolation-level' = '{level}')")
    if lands:
        busy.spark.update(busy.table, "n % 1000 = 1", 7)
    else:
        with pytest.raises(Exception, match=FOUND):
            busy.spark.update(busy.table, "n % 1000 = 1", 7)
    assert busy.rows() == [TEN[0], (1, 0, 1 + 7 * lands), *TEN[2:], *busy.arrived]


def test_a_table_keeps_only_the_choices_that_its_user_has_made(site):  # noqa: F811
    spark, engine = writers.Spark(site, site.urls[0], tells=True), writers.PyIceberg(site, site.urls[0])
    spark.run(f"CREATE TABLE {spark.name('chosen')} AS SELECT 1 AS n")
    for key in SNAPSHOT | OVERWRITABLE:
        with pytest.raises(RuntimeError, match="400.*must be"):
            writers.choose(site.node(0), "chosen", {key: "yes"})
    assert not SNAPSHOT.keys() & engine.load("chosen").properties.keys()


@pytest.mark.parametrize("rows, n", [(TEN, 1), (TEN[:1], 0), (TEN, 10), (None, 1)], ids=["part of a file", "a whole file", "no file", "no rows"])
def test_pyicebergs_delete_from_a_kept_table_leaves_no_row_from_before_it(site, rows, n):  # noqa: F811
    table, node = new_table(site, rows)
    loaded = writers.PyIceberg(site, site.urls[0]).load(table)
    append(node, table, [(n, 1, 1)])
    with pytest.raises(Exception, match=FOUND if rows else "Cannot find starting snapshot"):
        loaded.delete(f"n = {n}")
    assert commits_in(node, table) == []
    loaded.delete(f"n = {n}")
    assert rows_in(node, table) == [row for row in rows or [] if row[0] != n]


@pytest.mark.parametrize("statement, want", [
    (lambda engine, table: engine.delete(table, "n = 0"), TEN[1:]),
    (lambda engine, table: engine.delete(table, "n < 10"), []),
    (lambda engine, table: engine.update(table, "n = 0", 5), [(0, 0, 5), *TEN[1:]]),
], ids=["part of a file", "a whole file", "update"])
def test_pyiceberg_lands_beside_rows_that_cannot_match(site, proxy, statement, want):  # noqa: F811
    table, node = new_table(site, properties=OVERWRITABLE if (0, 0, 5) in want else None)
    node.load(table)

    def arrive(_, answer):
        """A depot sends a row before each answer. From the second 409 on, that row has to wait for the engine."""
        written = depots.submit(append, site.node(1), table, [(100, 1, 0)])
        concurrent.futures.wait([written], 0.2 if len(proxy.statuses) else None)
        return answer

    with concurrent.futures.ThreadPoolExecutor() as depots:
        proxy.rewrite = arrive
        statement(writers.PyIceberg(site, proxy.url), table)
    assert set(proxy.statuses[:-1]) == {409} and proxy.statuses[-1] == 200
    node.call("POST", *proxy.commits[-1])  # as after a lost reply
    assert rows_in(node, table, "n.lt.100") == want and len(commits_in(node, table)) == 1


@pytest.mark.parametrize("where", ["n = 0", "n < 10", "n < 11"])
@pytest.mark.parametrize("new", [None, [(0, 0, 5)]], ids=["delete", "overwrite"])
def test_pyicebergs_retry_misses_no_row_whose_file_has_been_compacted(site, where, new):  # noqa: F811
    table, node = new_table(site, properties=OVERWRITABLE)
    engine = writers.PyIceberg(site, site.urls[0])
    node.load(table)
    append(node, table, [(10, 0, 10), (11, 0, 11)])
    loaded, before = engine.load(table), rows_in(node, table)
    want = sorted(engine.scan(loaded, f"not ({where})") + (new or []))
    wait_until(lambda: [append(node, table, [(100, 1, 0)]) for _ in range(100)] and "checkpoint" in kinds(node, table), "a checkpoint")
    while "replace" not in [s["summary"]["operation"] for s in node.load(table)["metadata"]["snapshots"]]:
        append(node, table, [(100, 1, 0)])
    try:
        loaded.overwrite(engine.arrow(new), where) if new else loaded.delete(where)
    except (CommitFailedException, ValidationException) as error:
        assert REFUSED in str(error) or "Missing required files" in str(error)
        want = before
    assert rows_in(node, table, "n.lt.100") == want


@pytest.mark.parametrize("where", ["true", "n >= 10"], ids=["with rows", "with none"])
@pytest.mark.parametrize("tells, reports", [(False, True), (False, False), (True, True)])
def test_an_overwrite_from_a_kept_dataframe_loses_no_row_however_often_it_is_run(site, where, tells, reports):  # noqa: F811
    table, node = new_table(site)
    spark = writers.Spark(site, site.urls[0], tells=tells)
    spark.spark.conf.set(f"spark.sql.catalog.{spark.catalog}.rest-metrics-reporting-enabled", str(reports).lower())
    kept = spark.spark.table(spark.name(table)).where(where).localCheckpoint()
    append(node, table, [(10, 0, 10)])
    for _ in range(2):
        with pytest.raises(Exception, match=NOT_ALLOWED):
            kept.writeTo(spark.name(table)).overwrite(functions.lit(True))
        spark.select(table)
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


@pytest.mark.parametrize("where", ["true", "n >= 10"], ids=["with rows", "with none"])
def test_an_overwrite_from_another_engines_read_loses_no_row_unless_the_table_allows_it(site, where):  # noqa: F811
    table, node = new_table(site)
    read, engine = writers.DuckDB(site, site.urls[0]).select(table, where), writers.PyIceberg(site, site.urls[0])
    append(node, table, [(10, 0, 10), (11, 0, 11)])
    node.call("DELETE", f"/v1/tables/{table}/rows?where=n.eq.11")
    with pytest.raises(Exception, match=NOT_ALLOWED):
        engine.load(table).overwrite(engine.arrow(read))
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]
    engine.load(table).transaction().set_properties(OVERWRITABLE).commit_transaction()
    engine.load(table).overwrite(engine.arrow(read))
    assert rows_in(node, table) == read


def test_only_an_overwrite_of_a_depots_rows_needs_the_property(site):  # noqa: F811
    table, node = new_table(site)
    engine, spark = writers.PyIceberg(site, site.urls[0]), writers.Spark(site, site.urls[0])
    engine.delete(table, "true")
    engine.insert(table, TEN)
    engine.load(table).overwrite(engine.arrow(TEN[:2]))
    spark.run(f"INSERT OVERWRITE {spark.name(table)} VALUES (5, 0, 5)")
    assert commits_in(node, table) == [("delete", 0, 10), ("append", 10, 0), ("update", 2, 10), ("update", 1, 2)]


def test_duckdb_misses_no_row_if_the_table_demands_serializable(site, proxy):  # noqa: F811
    table, node = new_table(site, properties={"write.delete.isolation-level": "serializable"})
    engine, proxy.before = writers.DuckDB(site, proxy.url), lambda: append(node, table, [(1, 1, 1)])
    with pytest.raises(Exception, match=REFUSED):
        engine.delete(table, "n = 1")
    assert commits_in(node, table) == []
    engine.delete(table, "n = 1")
    assert rows_in(node, table) == [TEN[0], *TEN[2:]]
