"""The conflicts that engines can still run into. Each test demands what is promised, and is expected to fail. journal/r4-31-what-is-left.md says why."""

import re

import pytest
from pyiceberg.types import LongType

import writers
from proxy import Proxy
from test_overwrites import NOT_ALLOWED, SELF_MERGE, Busy
from test_readers import wait_until
from test_statements import TEN, VIEW_EPOCHS, cluster_with, new_table
from writers import OVERWRITABLE, SNAPSHOT, append, rows_in

pytestmark = [pytest.mark.xdist_group("known issues"), pytest.mark.filterwarnings("ignore:Merge on read", "ignore:Delete operation did not match")]
known = pytest.mark.xfail(strict=True, raises=AssertionError)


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
    table, _ = new_table(site, properties=SNAPSHOT)

    def run(url, kind):
        engine = writers.DuckDB(site, url)
        return engine.update(table, "n = 1", 1) if kind == "update" else engine.delete(table, "n = 1")

    proxy.before = lambda: run(site.urls[1], first)
    lands(lambda: run(proxy.url, second), "changed or deleted since it was read")


@known
@pytest.mark.parametrize("statement", ["INSERT OVERWRITE {0} SELECT * FROM {0}", SELF_MERGE, "TRUNCATE TABLE {0}"], ids=["overwrite", "merge", "truncate"])
def test_spark_replaces_rows_beside_a_depot(site, proxy, statement):
    busy = Busy(site, proxy, properties=SNAPSHOT | OVERWRITABLE)
    lands(lambda: busy.spark.run(statement.format(busy.name)), "changed between Spark's loads")


@known
@pytest.mark.parametrize("cached", [False, True])
def test_spark_overwrites_a_table_that_has_changed_since_it_read_it(site, cached):
    table, node = new_table(site, properties=OVERWRITABLE)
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
def test_an_insert_lands_in_the_table_that_it_loaded(site):
    table, node = new_table(site)
    engine = writers.PyIceberg(site, site.urls[0])
    loaded = engine.load(table)
    engine.catalog.rename_table(f"default.{table}", f"default.{table}_old")
    node.create(table, writers.COLUMNS)
    lands(lambda: loaded.append(engine.arrow(TEN)), "UUID does not match")


@known
def test_two_alterations_of_one_column_both_land(site):
    table, _ = new_table(site)
    first, second = (writers.PyIceberg(site, site.urls[0]).load(table) for _ in range(2))
    first.update_schema().rename_column("lane", "way").commit()
    lands(lambda: second.update_schema().update_column("lane", LongType()).commit(), "Requirement failed")


@pytest.fixture(scope="module")
def long_ago(tmp_path_factory):
    """A table as PyIceberg and a DataFrame of Spark's had it before their views lapsed, and its node."""
    for hasty in cluster_with(tmp_path_factory.mktemp("hasty"), "1s"):
        (table, node), (clock, _) = new_table(hasty, properties=SNAPSHOT), new_table(hasty)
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
    with pytest.raises(Exception, match=NOT_ALLOWED):
        overwrite()
    assert rows() == [*TEN, (10, 0, 10)]


@known
def test_a_slow_delete_lands(long_ago):
    lands(long_ago[1].commit_transaction, "has lapsed")
