"""What engines can still run into. Each test demands what is promised, and is expected to fail. journal/r4-31-what-is-left.md says why."""

import contextlib
import json
import re
import time

import pytest
from pyiceberg.types import LongType
from pyspark.sql import functions

import engines
import writers
from proxy import Proxy
from test_overwrites import SELF_MERGE, Busy, insert_from_a_thread
from test_readers import wait_until
from test_statements import TEN, VIEW_EPOCHS, cluster_with, new_table
from writers import append, rows_in

pytestmark = [pytest.mark.xdist_group("known issues"), pytest.mark.filterwarnings("ignore:Merge on read", "ignore:Delete operation did not match")]
known = pytest.mark.xfail(strict=True, raises=AssertionError)
# A checkpoint or a slow machine may hide the bug from these.
mostly = pytest.mark.xfail(strict=False)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    yield from cluster_with(tmp_path_factory.mktemp("known"), "3s")


@pytest.fixture
def proxy(site):
    with Proxy(site.urls[0]) as running:
        yield running


def lands(statement, conflict):
    """Fails as expected only if the statement is refused in these words."""
    try:
        statement()
    except Exception as error:
        assert not re.search(conflict, str(error)), str(error)[:300]
        raise


@known
@pytest.mark.parametrize("first, second", [("update", "update"), ("delete", "update"), ("update", "delete")])
def test_two_statements_on_one_row_both_land(site, proxy, first, second):
    table, _ = new_table(site)

    def run(url, kind):
        engine = writers.DuckDB(site, url)
        return engine.update(table, "n = 1", 1) if kind == "update" else engine.delete(table, "n = 1")

    proxy.before = lambda: run(site.urls[1], first)
    lands(lambda: run(proxy.url, second), "changed or deleted since it was read")


@known
@pytest.mark.parametrize("statement", ["INSERT OVERWRITE {0} SELECT * FROM {0}", SELF_MERGE, "TRUNCATE TABLE {0}"], ids=["overwrite", "merge", "truncate"])
def test_spark_replaces_rows_beside_a_depot(site, proxy, statement):
    busy = Busy(site, proxy)
    lands(lambda: busy.spark.run(statement.format(busy.name)), "changed between Spark's loads")


@known
@pytest.mark.parametrize("cached", [False, True])
def test_spark_overwrites_a_table_that_has_changed_since_it_read_it(site, cached):
    table, node = new_table(site)
    spark = writers.Spark(site, site.urls[0], cached=cached)
    spark.select(table)
    spark.insert(table, [(10, 0, 10)]) if cached else append(node, table, [(10, 0, 10)])
    lands(lambda: spark.run(f"INSERT OVERWRITE {spark.name(table)} VALUES (1, 0, 1)"), "changed between Spark's loads")


@known
def test_spark_overwrites_an_empty_table_beside_another_engine(site, proxy):
    table, _ = new_table(site, None)
    spark, proxy.before = writers.Spark(site, proxy.url), lambda: writers.DuckDB(site, site.urls[1]).insert(table, TEN)
    lands(lambda: spark.run(f"INSERT OVERWRITE {spark.name(table)} VALUES (1, 0, 1)"), "a mixture of the two")


@known
def test_spark_deletes_whole_files_while_one_arrives_that_matches_in_part(site, proxy):
    table, node = new_table(site)
    proxy.on_load = lambda: proxy.loads == 2 and append(node, table, [(5, 0, 0), (50, 0, 0)])
    lands(lambda: writers.Spark(site, proxy.url).delete(table, "n < 10"), "some, but not all, rows match")


@known
@pytest.mark.parametrize("replaced", [False, True], ids=["renamed", "replaced"])
def test_an_insert_lands_in_the_table_that_it_loaded(site, replaced):
    table, node = new_table(site)
    engine = writers.PyIceberg(site, site.urls[0])
    loaded = engine.load(table)
    engine.catalog.rename_table(f"default.{table}", f"default.{table}_old")
    if replaced:
        node.create(table, writers.COLUMNS)
    lands(lambda: loaded.append(engine.arrow(TEN)), "UUID does not match|does not exist")


@known
def test_two_alterations_at_once_both_land(site):
    table, _ = new_table(site)
    first, second = (writers.PyIceberg(site, site.urls[0]).load(table) for _ in range(2))
    first.update_schema().add_column("a", LongType()).commit()
    lands(lambda: second.update_schema().add_column("b", LongType()).commit(), "Requirement failed")


@known
def test_a_duckdb_transaction_that_creates_a_table_lands_whole_or_not_at_all(site, proxy):
    table, _ = new_table(site)
    engine, other = writers.DuckDB(site, proxy.url), writers.DuckDB(site, site.urls[1])
    proxy.before = lambda: other.update(table, "n = 1", 1)
    with pytest.raises(Exception, match="changed or deleted since it was read"):
        engine.run(f"BEGIN; CREATE TABLE {engine.name('half')} AS SELECT 1 AS n; UPDATE {engine.name(table)} SET v = 0; COMMIT")
    assert ("half",) not in other.run("SHOW TABLES FROM turntable.default")


@known
@pytest.mark.parametrize("kind", ["spark", "pyiceberg"])
def test_a_delete_from_a_kept_table_takes_every_row_from_before_it(site, kind):
    table, node = new_table(site)
    if kind == "spark":
        (spark := writers.Spark(site, site.urls[0], cached=True)).select(table)
    else:
        loaded = writers.PyIceberg(site, site.urls[0]).load(table)
    append(node, table, [(1, 1, 1)])
    spark.delete(table, "n = 1") if kind == "spark" else loaded.delete("n = 1")
    assert rows_in(node, table, "n.eq.1") == []


@known
def test_a_subquery_of_sparks_reads_the_version_that_its_statement_changes(site, proxy):
    busy = Busy(site, proxy)
    busy.spark.delete(busy.table, f"n = (SELECT max(n) FROM {busy.name})")
    assert len(busy.rows()) == len(TEN + busy.arrived) - 1


@known
def test_an_overwrite_from_a_refused_dataframe_loses_no_row_after_another_read(site):
    table, node = new_table(site)
    spark = writers.Spark(site, site.urls[0])
    kept = spark.spark.table(spark.name(table)).localCheckpoint()
    append(node, table, [(10, 0, 10)])
    for _ in range(2):
        with contextlib.suppress(Exception):
            kept.writeTo(spark.name(table)).overwritePartitions()
        spark.select(table)
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


@known
def test_an_overwrite_from_a_refused_dataframe_loses_no_row_without_the_report_of_its_scan(site):
    table, node = new_table(site)
    spark = writers.Spark(site, site.urls[0])
    spark.spark.conf.set(f"spark.sql.catalog.{spark.catalog}.rest-metrics-reporting-enabled", "false")
    kept = spark.spark.table(spark.name(table)).localCheckpoint()
    append(node, table, [(10, 0, 10)])
    for _ in range(2):
        with contextlib.suppress(Exception):
            kept.writeTo(spark.name(table)).overwritePartitions()
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


@known
def test_a_refused_overwrite_with_no_rows_loses_none_when_it_is_run_again(site):
    table, node = new_table(site)
    spark = writers.Spark(site, site.urls[0])
    kept = spark.spark.table(spark.name(table)).where("n >= 10").localCheckpoint()
    append(node, table, [(10, 0, 10)])
    for _ in range(2):
        with contextlib.suppress(Exception):
            kept.writeTo(spark.name(table)).overwrite(functions.lit(True))
    assert (10, 0, 10) in rows_in(node, table)


@known
def test_an_overwrite_from_another_engines_read_loses_no_row(site):
    table, node = new_table(site)
    read, engine = writers.DuckDB(site, site.urls[0]).select(table), writers.PyIceberg(site, site.urls[0])
    append(node, table, [(10, 0, 10)])
    engine.load(table).overwrite(engine.arrow(read))
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


@known
def test_a_cached_merge_from_the_table_itself_doubles_no_row_of_another_thread(site, proxy):
    (table, node), (other, _) = new_table(site), new_table(site, TEN[:1])
    spark = writers.Spark(site, proxy.url, cached=True)
    insert_from_a_thread(spark, table, proxy, (10, 0, 10))  # while the statement loads the other table
    with contextlib.suppress(Exception):
        spark.run(SELF_MERGE.replace("SELECT * FROM {0}", f"SELECT a.* FROM {spark.name(other)} b, {{0}} a").format(spark.name(table)))
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


@mostly
def test_pyiceberg_filters_an_incremental_read_from_before_an_alteration(site):
    table, node = new_table(site)
    engine = writers.PyIceberg(site, site.urls[0])
    first = engine.load(table).current_snapshot().snapshot_id
    append(node, table, [(10, 0, 10)])
    engine.load(table)
    node.call("POST", f"/v1/tables/{table}/columns", json.dumps({"name": "s", "type": "string"}))
    assert len(engine.load(table).incremental_append_scan(from_snapshot_id_exclusive=first, row_filter="s != 'a'").to_arrow()) == 0


@mostly
def test_duckdb_with_a_slow_clock_reads_the_newest_rows(site, proxy):
    table, node = new_table(site)
    first = node.load(table)["metadata"]["snapshot-log"][-1]["timestamp-ms"]
    time.sleep(0.1)
    append(node, table, [(10, 0, 10)])
    time.sleep(21)

    def as_if_slow(_, answer):
        """Puts all that came after the first load into DuckDB's future."""
        return re.sub(rb'(?<="timestamp-ms":)\d+', lambda t: b"%d" % (int(t[0]) + 3_600_000 * (int(t[0]) > first)), answer)

    proxy.rewrite = as_if_slow
    assert len(engines.DuckDB(site.token_only(), proxy.url).read(table)) == 11


@pytest.fixture(scope="module")
def long_ago(tmp_path_factory):
    """A table as PyIceberg and a DataFrame of Spark's had it before their views lapsed, and its node."""
    for hasty in cluster_with(tmp_path_factory.mktemp("hasty"), "1s"):
        (table, node), (clock, _) = new_table(hasty), new_table(hasty)
        spark, loaded = writers.Spark(hasty, hasty.urls[0]), writers.PyIceberg(hasty, hasty.urls[0]).load(table)
        kept, deleting = spark.spark.table(spark.name(table)).localCheckpoint(), loaded.transaction()
        deleting.delete("n = 1")

        def epoch():
            append(node, clock, TEN[:1])  # noqa: B023
            return int(re.search(r"/iceberg/(\d+)-", node.load(clock)["metadata-location"])[1])  # noqa: B023

        began = epoch()
        append(node, table, [(10, 0, 10)])
        wait_until(lambda: epoch() >= began + VIEW_EPOCHS, "the views lapsed", 300)  # noqa: B023
        yield lambda: kept.writeTo(spark.name(table)).overwritePartitions(), deleting, lambda: rows_in(node, table)  # noqa: B023


def test_an_overwrite_from_an_old_dataframe_is_refused(long_ago):
    """This one holds. It is here to share the wait."""
    overwrite, _, rows = long_ago
    with pytest.raises(Exception, match="changed between Spark's loads"):
        overwrite()
    assert rows() == [*TEN, (10, 0, 10)]


@mostly
def test_a_slow_delete_lands(long_ago):
    lands(long_ago[1].commit_transaction, "has lapsed")
