"""Spark loads a table several times for one statement. Whatever happens between those loads, it must neither lose nor double a row."""

import collections
import concurrent.futures
import contextlib
import itertools
import random
import re
import threading

import polars
import pytest
from pyspark.sql import functions

import writers
from proxy import Proxy
from test_statements import TEN, cluster_with, new_table
from writers import OVERWRITABLE, SNAPSHOT, append, rows_in

pytestmark = [pytest.mark.xdist_group("overwrites"), pytest.mark.filterwarnings("ignore:Merge on read", "ignore:Delete operation did not match")]
REFUSED, NOT_ALLOWED = "run the statement again", "turntable.allow-overwrite=true"
SELF_MERGE = "MERGE INTO {0} t USING (SELECT * FROM {0}) s ON t.n = s.n WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED THEN INSERT *"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    yield from cluster_with(tmp_path_factory.mktemp("overwrites"), "30s")


class Busy:
    """A table with TEN, to which a depot appends a row before each of Spark's loads."""

    def __init__(self, site, proxy, cached=False, tells=False, properties=None):
        self.table, self.node = new_table(site, properties=properties)
        self.spark, self.proxy, self.arrived = writers.Spark(site, proxy.url, cached=cached, tells=tells), proxy, []
        self.name, proxy.on_load = self.spark.name(self.table), self.arrive

    def arrive(self):
        self.arrived.append((100 + len(self.arrived), 1, 0))
        append(self.node, self.table, self.arrived[-1:])

    def rows(self):
        return rows_in(self.node, self.table)


@pytest.fixture
def proxy(site):
    with Proxy(site.urls[0]) as running:
        yield running


@pytest.mark.parametrize("statement", [
    lambda b: b.spark.run(f"INSERT OVERWRITE {b.name} SELECT * FROM {b.name}"),
    lambda b: b.spark.run(SELF_MERGE.format(b.name)),
    lambda b: b.spark.spark.table(b.name).localCheckpoint().writeTo(b.name).overwritePartitions(),
], ids=["overwrite", "merge", "checkpoint"])
def test_a_rewrite_from_the_table_itself_is_refused_until_rows_stop_arriving(site, proxy, statement):
    busy = Busy(site, proxy, properties=SNAPSHOT | OVERWRITABLE)
    with pytest.raises(Exception, match=REFUSED):
        statement(busy)
    assert busy.rows() == TEN + busy.arrived
    proxy.on_load = None
    statement(busy)
    assert busy.rows() == TEN + busy.arrived


@pytest.mark.parametrize("cached", [False, True])
def test_an_overwrite_that_finds_no_rows_does_not_take_those_that_it_never_read(site, proxy, cached):
    busy = Busy(site, proxy, cached, properties=OVERWRITABLE)
    busy.spark.update(busy.table, "n = 0", 0)
    with pytest.raises(Exception, match=REFUSED):
        busy.spark.run(f"INSERT OVERWRITE {busy.name} SELECT * FROM {busy.name} WHERE n > 1000")
    assert busy.rows() == TEN + busy.arrived


def test_an_overwrite_from_elsewhere_spares_the_rows_that_arrive_meanwhile(site, proxy):
    busy = Busy(site, proxy, properties=OVERWRITABLE)
    busy.spark.run(f"INSERT OVERWRITE {busy.name} VALUES (1, 0, 1)")
    assert busy.rows() == [(1, 0, 1), *busy.arrived[1:]]


def test_a_session_overwrites_what_it_has_read_and_written_itself(site):
    table, node = new_table(site, properties=OVERWRITABLE)
    spark = writers.Spark(site, site.urls[0])
    spark.select(table)
    spark.insert(table, [(10, 0, 10)])
    spark.delete(table, "n = 0")
    for _ in range(2):
        spark.run(f"INSERT OVERWRITE {spark.name(table)} SELECT n, lane, v + 1 FROM {spark.name(table)}")
    assert rows_in(node, table) == [(n, 0, n + 2) for n in range(1, 11)]


def test_rows_from_another_engine_with_the_same_token_are_not_a_sessions_own(site):
    table, node = new_table(site, properties=OVERWRITABLE)
    spark = writers.Spark(shared := sharing_a_token(site), site.urls[0])
    kept = spark.spark.table(spark.name(table)).localCheckpoint()
    writers.DuckDB(shared, site.urls[1]).insert(table, [(10, 0, 10)])
    with pytest.raises(Exception, match=REFUSED):
        kept.writeTo(spark.name(table)).overwritePartitions()
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


def until_reported(proxy, read):
    """Java's client reports its scans in the background."""
    reported = threading.Event()
    proxy.rewrite = lambda path, answer: path.endswith("/metrics") and reported.set() or answer
    result = read()
    assert reported.wait(60)
    return result


@pytest.mark.parametrize("cached", [False, True])
def test_an_overwrite_that_is_run_again_from_the_same_dataframe_loses_no_row(site, proxy, cached):
    """It replaces only a part of the table."""
    table, node = new_table(site)
    spark = writers.Spark(site, proxy.url, cached=cached)
    kept = until_reported(proxy, spark.spark.table(spark.name(table)).selectExpr("n + 20 AS n", "lane", "v").localCheckpoint)
    append(node, table, [(10, 0, 10)])
    spark.run(f"REFRESH TABLE {spark.name(table)}")
    for _ in range(3):
        with pytest.raises(Exception, match=f"{NOT_ALLOWED}|some, but not all, rows match"):  # the latter after a checkpoint
            kept.writeTo(spark.name(table)).overwrite(functions.expr("n >= 10"))
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


def test_a_session_that_has_never_read_the_table_is_refused_only_once(site):
    table, node = new_table(site, properties=OVERWRITABLE)
    spark = writers.Spark(site, site.urls[0])
    spark.insert(table, [(10, 0, 10)])
    append(node, table, [(11, 0, 11)])
    with pytest.raises(Exception, match=REFUSED):
        spark.run(f"INSERT OVERWRITE {spark.name(table)} VALUES (1, 0, 1)")
    spark.run(f"INSERT OVERWRITE {spark.name(table)} VALUES (1, 0, 1)")
    assert rows_in(node, table) == [(1, 0, 1)]


def test_statements_land_though_their_files_and_snapshots_go_between_loads(site, proxy):
    busy = Busy(site, proxy, properties=SNAPSHOT)

    def churn():
        busy.arrive()
        busy.node.call("DELETE", f"/v1/tables/{busy.table}/rows?where=n.ge.100")  # which replaces every file
        if proxy.loads == 2:  # before the first commit, so often that its snapshot leaves the list
            for _ in range(260):
                busy.arrive()
                busy.node.load(busy.table)

    proxy.on_load = churn
    busy.spark.update(busy.table, "n = 1", 100)
    busy.spark.delete(busy.table, "n = 2")
    busy.spark.merge(busy.table, [(3, 0, 0), (10, 0, 10)])
    assert busy.rows() == [TEN[0], (1, 0, 101), (3, 0, 0), *TEN[4:], (10, 0, 10)]


@pytest.mark.parametrize("statement", ["UPDATE {} SET v = 0 WHERE n < 2", "INSERT OVERWRITE {} VALUES (1, 0, 0)"])
def test_a_row_that_is_deleted_between_loads_does_not_come_back(site, proxy, statement):
    busy = Busy(site, proxy, properties=OVERWRITABLE)
    proxy.on_load = lambda: proxy.loads == 2 and busy.node.call("DELETE", f"/v1/tables/{busy.table}/rows?where=n.eq.1")
    with pytest.raises(Exception, match="changed or deleted since it was read"):
        busy.spark.run(statement.format(busy.name))
    assert busy.rows() == [TEN[0], *TEN[2:]]


def test_a_truncate_takes_every_row_from_before_it(site, proxy):
    """With Spark's documented settings it lands, though rows keep arriving, and needs no property."""
    busy = Busy(site, proxy, tells=True)
    busy.spark.select(busy.table)
    busy.arrive()
    before = len(busy.arrived)
    busy.spark.run(f"TRUNCATE TABLE {busy.name}")
    assert set(busy.arrived[-2:]) <= set(busy.rows()) <= set(busy.arrived[before:])


@pytest.mark.parametrize("cached", [False, True])
def test_a_truncate_that_looks_like_an_overwrite_is_refused_until_rows_stop_arriving(site, proxy, cached):
    busy = Busy(site, proxy, cached, properties=OVERWRITABLE)
    busy.spark.select(busy.table)
    busy.arrive()
    with pytest.raises(Exception, match=REFUSED):
        busy.spark.run(f"TRUNCATE TABLE {busy.name}")
    assert busy.rows() == TEN + busy.arrived
    proxy.on_load = None
    busy.spark.run(f"TRUNCATE TABLE {busy.name}")
    assert busy.rows() == []


def test_the_delete_that_a_refused_truncate_is_advised_lands_beside_a_depot(site, proxy):
    busy = Busy(site, proxy, properties=SNAPSHOT)
    busy.spark.delete(busy.table, "hash(n) % 1 = 0")
    assert busy.rows() == busy.arrived[1:]


@pytest.mark.parametrize("statement", ["INSERT OVERWRITE {0} SELECT * FROM {0} WHERE n > 100", "INSERT INTO {0} REPLACE WHERE n > 100 SELECT * FROM {0} WHERE n > 100"])
def test_a_cached_tables_first_overwrite_that_finds_no_rows_spares_those_that_it_never_read(site, proxy, statement):
    busy = Busy(site, proxy, cached=True, properties=OVERWRITABLE)
    with pytest.raises(Exception, match=REFUSED):
        busy.spark.run(statement.format(busy.name))
    assert busy.rows() == TEN + busy.arrived


def sharing_a_token(site):
    shared = site.token_only("admin")
    shared.token_only = lambda _: shared
    return shared


def refuse_an_overwrite(shared, table, node):
    """Has a statement of another session with this token refused."""
    with Proxy(shared.urls[1]) as other:
        spark, other.on_load = writers.Spark(shared, other.url), lambda: append(node, table, [(200 + other.loads, 0, 0)])
        with pytest.raises(Exception, match=NOT_ALLOWED):
            spark.run(f"INSERT OVERWRITE {spark.name(table)} SELECT * FROM {spark.name(table)}")


@pytest.mark.parametrize("cached, where", [(False, "true"), (True, "n >= 200")])
def test_one_sessions_refusal_excuses_no_other(site, cached, where):
    table, node = new_table(site)
    spark = writers.Spark(shared := sharing_a_token(site), site.urls[0], cached=cached)
    kept = spark.spark.table(spark.name(table)).where(where).localCheckpoint()
    refuse_an_overwrite(shared, table, node)
    before = rows_in(node, table)
    with pytest.raises(Exception, match=NOT_ALLOWED):
        kept.writeTo(spark.name(table)).overwrite(functions.lit(True))
    assert rows_in(node, table) == before


def test_a_client_without_pins_loses_no_row_to_an_overwrite_that_finds_none(site, proxy):
    busy = Busy(site, proxy, properties=OVERWRITABLE)
    proxy.rewrite = lambda path, answer: re.sub(rb'~pin~[^"]*', b"", answer)
    with pytest.raises(Exception, match=REFUSED):
        busy.spark.run(f"INSERT OVERWRITE {busy.name} SELECT * FROM {busy.name} WHERE n > 1000")
    assert busy.rows() == TEN + busy.arrived
    proxy.on_load = None
    busy.spark.run(f"TRUNCATE TABLE {busy.name}")
    assert busy.rows() == []


def insert_from_a_thread(spark, table, proxy, row):
    """Has the session insert a row once its next statement has read the table, and is about to commit."""
    def insert():
        proxy.on_load = None
        spark.insert(table, [row])

    spark.select(table)
    first = proxy.loads + 1
    proxy.on_load = lambda: proxy.loads == first and insert()


def test_an_overwrite_that_finds_no_rows_spares_another_threads(site, proxy):
    table, node = new_table(site, properties=OVERWRITABLE)
    spark = writers.Spark(site, proxy.url, cached=True)
    insert_from_a_thread(spark, table, proxy, (10, 0, 10))
    with pytest.raises(Exception, match=REFUSED):
        spark.run(f"INSERT OVERWRITE {spark.name(table)} SELECT * FROM {spark.name(table)} WHERE n >= 10")
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


def test_a_cached_replace_where_that_finds_no_rows_spares_another_threads(site, proxy):
    table, node = new_table(site)
    spark = writers.Spark(site, proxy.url, cached=True)
    until_reported(proxy, lambda: spark.select(table))
    insert_from_a_thread(spark, table, proxy, (10, 0, 10))
    with contextlib.suppress(Exception):
        spark.run(f"INSERT INTO {spark.name(table)} REPLACE WHERE n >= 10 SELECT * FROM {spark.name(table)} WHERE n >= 10")
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


def test_of_two_overwrites_of_an_empty_table_one_lands(site):
    table, node = new_table(site, None)
    both = threading.Barrier(2, timeout=120)
    with Proxy(site.urls[0], both.wait) as a, Proxy(site.urls[1], both.wait) as b, concurrent.futures.ThreadPoolExecutor() as pool:
        sessions = [writers.Spark(site, proxy.url) for proxy in (a, b)]
        concurrent.futures.wait([pool.submit(s.run, f"INSERT OVERWRITE {s.name(table)} VALUES (1, 0, 1)") for s in sessions])
        assert min(a.statuses, b.statuses) == [200] and set(max(a.statuses, b.statuses)) == {409}
    assert rows_in(node, table) == [(1, 0, 1)]


@pytest.mark.parametrize("table_is", ["new", "emptied", "altered between the loads"])
def test_of_two_overwrites_of_an_empty_table_by_pyiceberg_one_stays(site, table_is):
    table, node = new_table(site, TEN if table_is == "emptied" else None, properties=SNAPSHOT)
    engine = writers.PyIceberg(site, site.urls[0])
    engine.delete(table, "true")
    first = engine.load(table)
    if table_is.startswith("altered"):
        engine.load(table).transaction().set_properties(a="b").commit_transaction()
    second = engine.load(table)
    first.overwrite(engine.arrow(TEN))
    with pytest.raises(Exception, match="a mixture of the two"):
        second.overwrite(engine.arrow(TEN[:1]))
    assert rows_in(node, table) == TEN
    engine.load(table).overwrite(engine.arrow(TEN[:1]))
    assert rows_in(node, table) == TEN[:1]


def test_of_two_overwrites_of_an_empty_table_by_pyiceberg_at_once_one_lands(site):
    table, node = new_table(site, None)
    both = threading.Barrier(2, timeout=120)
    with Proxy(site.urls[0], both.wait) as a, Proxy(site.urls[1], both.wait) as b, concurrent.futures.ThreadPoolExecutor() as pool:
        loads = [writers.PyIceberg(site, proxy.url).load(table) for proxy in (a, b)]
        concurrent.futures.wait([pool.submit(loaded.overwrite, writers.PyIceberg.arrow(TEN)) for loaded in loads])
        assert min(a.statuses, b.statuses) == [200] and set(max(a.statuses, b.statuses)) == {409}
    assert rows_in(node, table) == TEN


@pytest.mark.parametrize("emptied", [False, True])
def test_an_empty_tables_placeholder_gets_in_no_other_statements_way(site, emptied):
    table, node = new_table(site, TEN if emptied else None, properties=SNAPSHOT)
    engine = writers.PyIceberg(site, site.urls[0])
    engine.delete(table, "true")
    commits = writers.commits_in(node, table)
    loaded, *others = (engine.load(table) for _ in range(3))
    assert engine.scan(loaded, "true") == [] and loaded.scan().count() == 0 and polars.scan_iceberg(loaded).collect().is_empty()
    loaded.delete("n = 1")
    loaded.overwrite(engine.arrow([]))
    assert [c for c in writers.commits_in(node, table) if c != ("append", 0, 0)] == commits
    append(node, table, TEN[:1])
    loaded.overwrite(engine.arrow(TEN[1:2]))
    others[0].append(engine.arrow(TEN[2:3]))
    others[1].upsert(engine.arrow(TEN[3:4]), ["n"])
    assert rows_in(node, table) == TEN[:4]


def test_pyiceberg_follows_a_table_from_its_placeholder(site):
    table, node = new_table(site, None)
    engine = writers.PyIceberg(site, site.urls[0])
    place = engine.load(table).current_snapshot().snapshot_id
    append(node, table, TEN)
    assert len(engine.load(table).incremental_append_scan(from_snapshot_id_exclusive=place).to_arrow()) == 10


def test_a_transaction_that_deletes_from_its_own_overwrite_is_still_an_update(site):
    table, node = new_table(site, TEN[:2], properties=SNAPSHOT | OVERWRITABLE)
    engine = writers.PyIceberg(site, site.urls[0])

    def overwrite(loaded, row):
        with loaded.transaction() as transaction:
            transaction.overwrite(engine.arrow([row, (-1, 0, 0)]))
            transaction.delete("n < 0")

    first, second = engine.load(table), engine.load(table)
    overwrite(first, TEN[0])
    with pytest.raises(Exception, match=REFUSED):
        overwrite(second, TEN[1])
    assert rows_in(node, table) == TEN[:1]


def rewrite(engine, table):
    """Overwrites a table with its own rows."""
    if isinstance(engine, writers.PyIceberg):
        loaded = engine.load(table)
        loaded.overwrite(engine.arrow(engine.scan(loaded, "true")))
    elif isinstance(engine, writers.Spark):
        engine.run(f"INSERT OVERWRITE {engine.name(table)} SELECT * FROM {engine.name(table)}")
    else:
        engine.run("BEGIN; CREATE OR REPLACE TEMP TABLE kept AS FROM {0}; DELETE FROM {0}; INSERT INTO {0} FROM kept; COMMIT".format(engine.name(table)))


@pytest.mark.parametrize("seed", [1])
def test_engines_race_every_kind_of_statement_beside_a_depot(site, seed):
    """The seed fixes the statements and not their timing. A refused one must leave no trace, and any other its whole effect."""
    steps, doomed = 15, range(1000, 1100)
    table, node = new_table(site, [*TEN, *((n, 0, 0) for n in doomed)], properties=SNAPSHOT | OVERWRITABLE)
    fresh, victims, stop = itertools.count(2000), iter(doomed), threading.Event()
    inserted, deleted, raised, outcomes = [], [], [], []

    def depot():
        dice, connection = random.Random(seed), site.node(2)
        while not stop.wait(dice.choice([0.01] * 9 + [4])):  # An overwrite from Spark needs a lull.
            append(connection, table, [(n := next(fresh), 0, 0)])
            inserted.append(n)

    def play(engine, dice):
        kinds = ["insert", "delete", "update", "merge", "rewrite"] + ["self-merge"] * isinstance(engine, writers.Spark)
        for kind in dice.sample(kinds * steps, steps):
            some, new = dice.randrange(len(TEN)), next(fresh)
            try:
                match kind:
                    case "insert" | "merge":
                        getattr(engine, kind)(table, [(new, 0, 0)])
                        inserted.append(new)
                    case "delete":
                        engine.delete(table, f"n = {(victim := next(victims))}")
                        deleted.append(victim)
                    case "update":
                        engine.update(table, f"n = {some}", 1)
                        raised.append(some)
                    case "rewrite":
                        rewrite(engine, table)
                    case "self-merge":
                        engine.run(SELF_MERGE.format(engine.name(table)))
                outcomes.append((kind, "landed"))
            except Exception as error:
                assert REFUSED in str(error) and kind not in ("insert", "merge"), f"{kind} by {engine}: {error}"
                outcomes.append((kind, "refused"))

    connected = [kind(site, site.urls[i]) for i, kind in enumerate(writers.ALL)]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        writing = pool.submit(depot)
        try:
            for playing in [pool.submit(play, engine, random.Random(10 * seed + i)) for i, engine in enumerate(connected)]:
                playing.result()
        finally:
            stop.set()
        writing.result()
    print(sorted(collections.Counter(outcomes).items()))
    want = [(n, 0, v + raised.count(n)) for n, _, v in TEN] + [(n, 0, 0) for n in (*doomed, *inserted) if n not in deleted]
    assert rows_in(node, table) == sorted(want)


@pytest.mark.parametrize("updated, deleted_before", [("n = 4", True), ("n >= 0", False)])
def test_a_delete_leaves_no_row_that_is_updated_between_its_loads(site, proxy, updated, deleted_before):
    other, spark = writers.DuckDB(site, site.urls[1]), writers.Spark(site, proxy.url)
    for at in itertools.count(2):
        table, node = new_table(site, properties=SNAPSHOT)
        if deleted_before:
            other.delete(table, "n = 9")
        proxy.loads, proxy.on_load = 0, lambda: proxy.loads == at and other.update(table, updated, 100)  # noqa: B023
        try:
            spark.delete(table, "n = 4")
            assert 4 not in [row[0] for row in rows_in(node, table)], f"updated before load {at}"
        except AssertionError:
            raise
        except Exception as refusal:
            assert REFUSED in str(refusal)
            assert (4, 0, 104) in rows_in(node, table)
        if proxy.loads <= at:
            break
