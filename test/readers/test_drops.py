"""Spark's TRUNCATE and its DELETE of whole files only drop files, and so does an overwrite with no rows. The first two must take every row from
before they began, and the last must spare every row that it never read."""

import pytest
from pyspark.sql import functions

import engines
import writers
from test_overwrites import NOT_ALLOWED, REFUSED, Busy, proxy, site, until_reported  # noqa: F401
from test_statements import TEN, new_table
from writers import OVERWRITABLE, append, rows_in

pytestmark = pytest.mark.xdist_group("overwrites")


@pytest.mark.parametrize("statement", ["TRUNCATE TABLE {}", "DELETE FROM {}", "DELETE FROM {} WHERE n >= 0"])
def test_a_drop_lands_beside_a_depot(site, proxy, statement):  # noqa: F811
    busy = Busy(site, proxy, tells=True)
    busy.spark.select(busy.table)
    for _ in range(2):
        busy.arrive()
        before = len(busy.arrived)
        busy.spark.run(statement.format(busy.name))
        # Each ends with a load before its commit, and one after.
        assert busy.rows() == busy.arrived[-2:] and len(busy.arrived) > before + 2


def test_a_delete_of_nothing_lands_though_a_matching_row_arrives(site, proxy):  # noqa: F811
    busy = Busy(site, proxy, tells=True)
    busy.spark.delete(busy.table, "n = 101")
    assert busy.rows() == TEN + busy.arrived


def test_a_truncate_leaves_no_row_that_is_updated_meanwhile(site, proxy):  # noqa: F811
    table, node = new_table(site)
    other, spark = writers.DuckDB(site, site.urls[1]), writers.Spark(site, proxy.url, tells=True)
    proxy.on_load = lambda: proxy.loads == 2 and other.update(table, "n = 9", 100)
    with pytest.raises(Exception, match=REFUSED):
        spark.run(f"TRUNCATE TABLE {spark.name(table)}")
    assert rows_in(node, table) == [*TEN[:9], (9, 0, 109)]


def test_a_truncate_with_the_cache_on_leaves_no_row_from_before_it(site):  # noqa: F811
    table, node = new_table(site, properties=OVERWRITABLE)
    spark = writers.Spark(site, site.urls[0], cached=True, tells=True)
    spark.select(table)
    append(node, table, [(10, 0, 10)])
    with pytest.raises(Exception, match=REFUSED):
        spark.run(f"TRUNCATE TABLE {spark.name(table)}")


def test_a_kept_table_of_javas_library_leaves_no_row_from_before_its_delete(site):  # noqa: F811
    table, node = new_table(site)
    spark = writers.Spark(site, site.urls[0], tells=True)
    kept = spark.load(table)
    append(node, table, [(10, 0, 10)])
    with pytest.raises(Exception, match=REFUSED):
        kept.newDelete().deleteFromRowFilter(spark.spark._jvm.org.apache.iceberg.expressions.Expressions.alwaysTrue()).commit()


def test_a_delete_of_whole_files_takes_rows_that_an_earlier_select_has_not_seen(site, proxy):  # noqa: F811
    table, node = new_table(site)
    spark = writers.Spark(site, proxy.url)
    until_reported(proxy, lambda: spark.select(table))
    append(node, table, [(10, 0, 10)])
    spark.delete(table, "n >= 10")
    assert rows_in(node, table) == TEN


@pytest.mark.parametrize("tells", [True, False])
@pytest.mark.parametrize("replaces", ["true", "n >= 10"])
def test_an_overwrite_from_a_kept_dataframe_with_no_rows_takes_none_that_it_never_read(site, proxy, tells, replaces):  # noqa: F811
    table, node = new_table(site)
    spark = writers.Spark(site, proxy.url, tells=tells)
    kept = until_reported(proxy, spark.spark.table(spark.name(table)).where("n >= 10").localCheckpoint)
    append(node, table, [(10, 0, 10)])
    with pytest.raises(Exception, match=f"{REFUSED}|{NOT_ALLOWED}|some, but not all, rows match"):
        kept.writeTo(spark.name(table)).overwrite(functions.expr(replaces))
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


@pytest.mark.parametrize("marked", [False, True])
def test_an_overwrite_that_finds_no_rows_takes_none_that_arrive_meanwhile(site, proxy, marked):  # noqa: F811
    busy = Busy(site, proxy, tells=True, properties=OVERWRITABLE)
    if not marked:
        busy.spark.spark.conf.unset(engines.Spark.WRITE_MARK)
    try:
        busy.spark.run(f"INSERT OVERWRITE {busy.name} SELECT * FROM {busy.name} WHERE n >= 103")
    except Exception as error:
        assert REFUSED in str(error)
    assert (103, 1, 0) in busy.rows()


def test_the_other_statements_land_with_those_settings(site):  # noqa: F811
    table, node = new_table(site, properties=OVERWRITABLE)
    spark = writers.Spark(site, site.urls[0], tells=True)
    spark.run(f"INSERT OVERWRITE {spark.name(table)} SELECT * FROM {spark.name(table)} WHERE n < 0")
    spark.insert(table, TEN[:3])
    spark.update(table, "n = 0", 5)
    spark.delete(table, "n = 1")
    spark.merge(table, [(3, 0, 3)])
    spark.run(f"INSERT OVERWRITE {spark.name(table)} SELECT * FROM {spark.name(table)}")
    spark.run(f"CREATE TABLE {spark.name(table + '_copy')} AS SELECT * FROM {spark.name(table)}")
    assert rows_in(node, table + "_copy") == [(0, 0, 5), *TEN[2:4]]
