"""DuckDB, Spark and PyIceberg change rows through /iceberg/rw, and must neither conflict, nor lose or double a row."""

import concurrent.futures
import contextlib
import itertools
import json
import os
import pathlib
import random
import re
import signal
import subprocess
import threading
import time

import pyarrow.fs
import pytest

import engines
import local
import values
import writers
from proxy import Proxy
from test_readers import wait_until
from writers import OVERWRITABLE, SNAPSHOT, append, commits_in, rows_in

pytestmark = [pytest.mark.xdist_group("statements"), pytest.mark.filterwarnings("ignore:Merge on read is not yet supported")]
names = (f"s{i}" for i in itertools.count())
TEN = [(n, 0, n) for n in range(10)]
VIEW_EPOCHS = 31  # iceberg.viewEpochs


def cluster_with(directory, epoch, *flags):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TURNTABLE_EPOCH_LENGTH", epoch)
        with local.up(directory, 0, *flags) as cluster:
            patch.undo()
            yield cluster


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """Tables are checkpointed every few seconds, and a view lasts for a minute and a half."""
    yield from cluster_with(tmp_path_factory.mktemp("statements"), "3s")


@pytest.fixture(scope="module", params=writers.ALL)
def writer(request, site):
    return request.param(site, site.urls[0])


def new_table(cluster, rows=TEN, columns=writers.COLUMNS, properties=None):
    name, node = next(names), cluster.node(1)
    node.create(name, columns)
    if properties:
        writers.choose(node, name, properties)
    if rows:
        append(node, name, rows)
    return name, node


def kinds(node, table):
    return [json.loads(line)["kind"] for line in node.call("GET", f"/v1/tables/{table}/versions").splitlines()]


def test_a_hundred_statements_beside_depots_and_compaction(site):
    """The engines run at once. Each has its own lane of rows, and so its own model, but every file has rows of all three."""
    table, node = new_table(site, None, properties=SNAPSHOT | OVERWRITABLE)
    lanes, depots, rate = len(writers.ALL), 20, 300
    sent, stop, began = [0] * depots, threading.Event(), time.monotonic()

    def depot(d):
        connection = site.node(d)
        for write in itertools.count(d, depots):
            if stop.wait(began + write / rate - time.monotonic()):
                return
            append(connection, table, [(write * lanes + lane, lane, 0) for lane in range(lanes)])
            sent[d] += 1

    def statements(lane, engine, count):
        connection, dice, model, end = site.node(lane + 1), random.Random(lane), {}, 0
        fresh = itertools.count(lane - lanes, -lanes)  # Depots' rows count up from zero, and engines' down.
        for i in range(count):
            wait_until(lambda: min(sent) * depots * lanes > end, "depots wrote")
            known, end = end, min(sent) * depots * lanes  # All rows below this have been acknowledged.
            model |= {n: 0 for n in range(known + lane, end, lanes)}
            present = sorted(model)
            start = dice.choice([0, dice.randrange(len(present) - 5), len(present) - 5])  # also the very newest
            some = present[start:start + dice.randint(1, 200)][:len(present) // 2]
            where = f"lane = {lane} AND n >= {some[0]} AND n <= {some[-1]}"
            new = [(next(fresh), lane, i) for _ in range(3)]
            match i % 4:
                case 0:
                    engine.insert(table, new)
                    model |= {n: v for n, _, v in new}
                case 1:
                    engine.delete(table, where)
                    model = {n: v for n, v in model.items() if not some[0] <= n <= some[-1]}
                case 2:
                    engine.update(table, where, 7)
                    model |= {n: model[n] + 7 for n in some}
                case 3:
                    merged = new + [(n, lane, 1000 * i) for n in dice.sample(present, 4)]
                    engine.merge(table, merged)
                    model |= {n: v for n, _, v in merged}
            want = sorted((n, lane, v) for n, v in model.items())
            assert rows_in(connection, table, f"lane.eq.{lane}", f"n.lt.{end}") == want, f"statement {i} of {engine}"
            assert engine.select(table, f"lane = {lane} AND n < {end}") == want, f"what {engine} reads after statement {i}"
        return model, end

    connected = [engine(site, site.urls[lane]) for lane, engine in enumerate(writers.ALL)]
    began = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(depots + lanes) as pool:
        writing = [pool.submit(depot, d) for d in range(depots)]
        try:
            running = [pool.submit(statements, lane, engine, count) for lane, (engine, count) in enumerate(zip(connected, (32, 32, 36)))]
            results = [r.result() for r in running]
        finally:
            stop.set()
        for w in writing:
            w.result()
    print(f"{sum(sent) / (time.monotonic() - began):.0f} writes a second, {kinds(node, table).count('checkpoint')} checkpoints")

    written = [(d + i * depots) * lanes for d in range(depots) for i in range(sent[d])]
    want = [(n, lane, v) for lane, (model, end) in enumerate(results) for n, v in (model | {n + lane: 0 for n in written if n >= end}).items()]
    assert rows_in(node, table) == sorted(want)
    commits = commits_in(node, table)
    assert len(commits) == 100
    assert max(max(added, removed) for _, added, removed in commits) <= 200, "rows that survived were committed again"
    assert kinds(node, table).count("checkpoint") >= 2


def test_every_type_comes_through(site, writer):
    source, node = new_table(site, None, values.COLUMNS)
    target, _ = new_table(site, None, values.COLUMNS)
    node.append(source, values.ndjson([values.row(i) for i in range(300)]))
    if isinstance(writer, writers.PyIceberg):
        writer.load(target).append(writer.load(source).scan().to_arrow())
    else:
        writer.run(f"INSERT INTO {writer.name(target)} SELECT * FROM {writer.name(source)}")
    writer.delete(target, "n = 7")  # which PyIceberg does by writing all other rows again

    def read(table):
        return sorted(node.call("GET", f"/v1/tables/{table}/rows?where=n.ne.7").splitlines())

    assert read(target) == read(source)
    assert commits_in(node, target) == [("append", 300, 0), ("delete", 0, 1)]


def test_values_that_a_column_cannot_take_fail_the_commit(site):
    table, node = new_table(site, None, [{"name": "x", "type": "double"}, {"name": "j", "type": "json"}])
    engine = writers.DuckDB(site, site.urls[0])
    for row, column in [("'NaN', '1'", "x"), ("1, '{'", "j")]:
        with pytest.raises(Exception, match=f"row 2: column .*{column}"):
            engine.run(f"INSERT INTO {engine.name(table)} VALUES (0, '0'), ({row})")
    engine.run(f"""INSERT INTO {engine.name(table)} VALUES (2, '{{"a": [1]}}')""")
    assert json.loads(node.call("GET", f"/v1/tables/{table}/rows")) == {"x": 2, "j": {"a": [1]}}


@pytest.mark.parametrize("where", ["v != 7", "v NOT IN (7, 8)"])
def test_a_delete_spares_nulls_whatever_file_they_are_in(site, writer, where):
    table, node = new_table(site, None)
    for rows in ([(1, 0, None)], [(2, 0, None), (3, 0, 5)]):
        append(node, table, rows)
        node.load(table)  # which gives those rows a file of their own
    writer.delete(table, where)
    assert rows_in(node, table) == [(1, 0, None), (2, 0, None)]


def test_equal_rows_survive_a_rewrite_once_each(site):
    table, node = new_table(site, [(1, 0, 1)] * 3 + [(2, 0, 2)] * 2 + [(3, 0, 3)], properties=OVERWRITABLE)
    engine = writers.PyIceberg(site, site.urls[0])
    loaded = engine.load(table)
    node.call("DELETE", f"/v1/tables/{table}/rows?where=n.eq.3")  # A survivor that has gone since must not come back.
    loaded.delete("n = 2")
    assert rows_in(node, table) == [(1, 0, 1)] * 3
    engine.load(table).overwrite(engine.arrow([(1, 0, 1)] * 5), "n = 1")
    engine.load(table).overwrite(engine.arrow([(1, 0, 1)] * 4), "n = 1")
    assert rows_in(node, table) == [(1, 0, 1)] * 4
    assert commits_in(node, table) == [("delete", 0, 2), ("update", 5, 3), ("update", 4, 5)]


def test_of_two_overwrites_at_once_one_is_refused(site):
    table, node = new_table(site, [(1, 0, 1), (2, 0, 2)], properties=SNAPSHOT | OVERWRITABLE)
    engine = writers.PyIceberg(site, site.urls[0])
    first, second = engine.load(table), engine.load(table)
    first.overwrite(engine.arrow([(1, 0, 1)]))
    with pytest.raises(Exception, match="run the statement again"):
        second.overwrite(engine.arrow([(2, 0, 2), (3, 0, 3)]))
    assert rows_in(node, table) == [(1, 0, 1)]


def test_positions_in_a_live_copy_lead_to_the_right_rows(site):
    rows = [(n, n % 3, 0) for n in range(30000)]
    table, node = new_table(site, rows, properties=OVERWRITABLE)
    connected = [kind(site, site.urls[0]) for kind in writers.ALL]
    connected[1].delete(table, "lane = 0")

    def shown():
        append(node, table, [(-1, 0, 0)])
        return node.load(table)["metadata"]["snapshots"][-1]["summary"]

    wait_until(lambda: shown()["total-position-deletes"] == "0", "engines were shown a copy without the deleted rows", 180)
    for i, engine in enumerate(connected):
        engine.update(table, f"n = {3000 * i + 1}", 1)
        engine.delete(table, f"n = {3000 * i + 2}")
    assert rows_in(node, table, "n.ge.0") == [(n, lane, int(n in (1, 3001, 6001))) for n, lane, _ in rows if lane and n not in (2, 3002, 6002)]


def test_a_transaction_is_one_version(site):
    table, node = new_table(site)
    engine = writers.DuckDB(site, site.urls[0])
    engine.run("BEGIN")
    engine.insert(table, [(10, 0, 10), (11, 0, 11), (12, 0, 12)])
    engine.delete(table, "n IN (0, 10)")
    engine.update(table, "n IN (1, 11)", 100)
    engine.run("COMMIT")
    assert rows_in(node, table) == [(1, 0, 101), *TEN[2:], (11, 0, 111), (12, 0, 12)]
    assert commits_in(node, table) == [("update", 3, 2)]


def test_a_transaction_that_touches_a_table_late_gets_its_newest_rows(site):
    table, node = new_table(site)
    node.load(table)
    append(node, table, [(10, 0, 10)])
    writer, reader = writers.DuckDB(site, site.urls[0]), engines.DuckDB(site.token_only(), site.urls[0])
    for db in (writer.db, reader.db):
        db.execute("BEGIN; SELECT count(*) FROM range(10)")
    time.sleep(10)  # A node once allowed for 9 s.
    append(node, table, [(11, 0, 11)])
    assert sorted(reader.read(table)["n"].to_pylist()) == list(range(12))
    writer.delete(table, "n = 10")
    writer.insert(table, [(12, 0, 12)])
    writer.run("COMMIT")
    assert rows_in(node, table) == [*TEN, (11, 0, 11), (12, 0, 12)]


def test_deleting_every_row_spares_those_that_came_meanwhile(site, writer):
    table, node = new_table(site, properties=SNAPSHOT | OVERWRITABLE)
    writer.delete(table, "n = 3")
    with Proxy(site.urls[0], before=lambda: append(node, table, [(10, 0, 10)])) as proxy:
        type(writer)(site, proxy.url).delete(table, "n >= 0")
    assert rows_in(node, table) == [(10, 0, 10)]


def test_two_updates_of_one_row_conflict_and_two_deletes_do_not(site, writer):
    table, node = new_table(site, properties=SNAPSHOT | writers.updatable_by(type(writer)))
    other = writers.DuckDB(site, site.urls[1])
    with Proxy(site.urls[0], before=lambda: other.update(table, "n = 4", 100)) as proxy:
        engine = type(writer)(site, proxy.url)
        with pytest.raises(Exception, match="changed or deleted since it was read"):
            engine.update(table, "n >= 3 AND n <= 5", 1000)
        assert proxy.statuses == [409]
        assert rows_in(node, table) == [*TEN[:4], (4, 0, 104), *TEN[5:]]
        engine.update(table, "n >= 3 AND n <= 5", 1000)
        assert rows_in(node, table)[3:6] == [(3, 0, 1003), (4, 0, 1104), (5, 0, 1005)]

        proxy.before = lambda: other.delete(table, "n >= 8")
        engine.delete(table, "n >= 7")
        proxy.before = lambda: other.update(table, "n = 0", 1)
        engine.update(table, "n = 1", 1)
    assert rows_in(node, table) == [(0, 0, 1), (1, 0, 2), TEN[2], (3, 0, 1003), (4, 0, 1104), (5, 0, 1005), TEN[6]]


def test_a_delete_of_a_row_that_was_updated_meanwhile_is_refused(site, writer):
    table, node = new_table(site, properties=SNAPSHOT)
    other = writers.DuckDB(site, site.urls[1])
    with Proxy(site.urls[0], before=lambda: other.update(table, "n = 4", 100)) as proxy:
        engine = type(writer)(site, proxy.url)
        with pytest.raises(Exception, match="changed or deleted since it was read"):
            engine.delete(table, "n >= 3 AND n <= 5")
        assert rows_in(node, table) == [*TEN[:4], (4, 0, 104), *TEN[5:]]
        engine.delete(table, "n >= 3 AND n <= 5")
    assert rows_in(node, table) == [*TEN[:3], *TEN[6:]]


def test_spark_overwrites_and_truncates(site):
    table, node = new_table(site, properties=OVERWRITABLE)
    spark = writers.Spark(site, site.urls[0])
    spark.run(f"INSERT OVERWRITE {spark.name(table)} VALUES (1, 0, 1), (20, 0, 20)")
    assert rows_in(node, table) == [(1, 0, 1), (20, 0, 20)]
    spark.run(f"TRUNCATE TABLE {spark.name(table)}")
    assert commits_in(node, table) == [("update", 2, 10), ("delete", 0, 2)]


def test_a_pin_works_on_any_node_and_dies_with_its_token(site):
    table, node = new_table(site)
    path = f"/iceberg/rw/v1/namespaces/default/tables/{table}"
    made = node.call("POST", "/v1/tokens", json.dumps({"name": table, "right": "write", "tables": [table]}))
    first = json.loads(local.Node(site.urls[0], json.loads(made)["token"]).call("GET", path))
    version = append(node, table, [(10, 0, 10)])
    pinned = local.Node(site.urls[1], first["config"]["token"])
    snapshots = json.loads(pinned.call("GET", path))["metadata"]["snapshots"]
    assert first["metadata"]["snapshots"][-1] in snapshots and snapshots[-1]["sequence-number"] >= version
    for method, other in [("GET", f"/v1/tables/{new_table(site)[0]}/rows"), ("DELETE", f"/v1/tables/{table}")]:
        with pytest.raises(RuntimeError, match="403"):
            pinned.call(method, other)
    node.call("DELETE", f"/v1/tokens/{table}")
    with pytest.raises(RuntimeError, match="401"):
        pinned.call("GET", path)


def test_the_examples_in_the_documentation(site):
    page = (pathlib.Path(__file__).parents[2] / "docs" / "engines.md").read_text()
    section = page.split("## Changing rows")[1].split("\n## ")[0].replace("http://127.0.0.1:7400", site.urls[0]).replace("'TOKEN'", repr(site.token))
    (_, duckdb), (_, spark), (_, python) = re.findall(r"^```(sql|python)\n(.*?)^```$", section, re.MULTILINE | re.DOTALL)
    node = site.node(1)
    node.create("parcels", [{"name": "parcel", "type": "string"}, {"name": "grams", "type": "long"}])

    def parcels():
        return sorted((r["parcel"], r["grams"]) for r in map(json.loads, node.call("GET", "/v1/tables/parcels/rows").splitlines()))

    local.connect_duckdb({}, "avro", "iceberg").execute(duckdb)
    assert parcels() == [("P1", 1250)]
    engine = writers.Spark(site, site.urls[0])
    for statement in spark.strip().removesuffix(";").split(";"):
        engine.run(statement.replace("turntable.", f"{engine.catalog}."))
    assert parcels() == [("P1", 1300), ("P3", 90)]
    exec(python.replace('"TOKEN"', repr(site.token)), {})
    assert parcels() == [("P1", 1350), ("P4", 700)]


def test_a_write_token_only_appends(site, writer):
    table, node = new_table(site)
    appender = type(writer)(site, site.urls[0], "write")
    appender.insert(table, [(10, 0, 10)])
    for statement in (lambda: appender.delete(table, "n = 1"), lambda: appender.delete(table, "n >= 0"), lambda: appender.update(table, "n = 1", 1)):
        # DuckDB is stopped earlier, by the store, and may then report that new keys did not help.
        with pytest.raises(Exception, match="AccessDenied|refresh secret" if isinstance(appender, writers.DuckDB) else "needs the right to admin"):
            statement()
    with pytest.raises(Exception, match="403|ACCESS_DENIED|AccessDenied"):
        type(writer)(site, site.urls[0], "read").insert(table, [(11, 0, 11)])
    assert rows_in(node, table) == [*TEN, (10, 0, 10)]


def test_a_commit_for_older_columns_lands(site, writer):
    table, node = new_table(site, None, [*writers.COLUMNS[:2], {"name": "v", "type": "long"}])

    def alter():
        node.call("PATCH", f"/v1/tables/{table}/columns/lane", json.dumps({"type": "long"}))
        node.call("DELETE", f"/v1/tables/{table}/columns/v")
        node.call("POST", f"/v1/tables/{table}/columns", json.dumps({"name": "v", "type": "long"}))

    with Proxy(site.urls[0], before=alter) as proxy:
        type(writer)(site, proxy.url).insert(table, [(1, 2, 3)])
    assert rows_in(node, table) == [(1, 2, None)]


def test_maintenance_by_an_engine_deletes_nothing_of_ours(site):
    table, node = new_table(site)
    spark = writers.Spark(site, site.urls[0])
    for n in range(3):
        spark.update(table, f"n = {n}", 100)
    wait_until(lambda: "checkpoint" in kinds(node, table), "the table had a data file")
    want, before = spark.select(table), objects_of(site, node, table)
    target = f"table => 'default.{table}'"
    tomorrow = time.strftime("TIMESTAMP '%Y-%m-%d 00:00:00'", time.gmtime(time.time() + 2 * 86400))
    for call, refusal in [
        (f"remove_orphan_files({target})", "GC is disabled"),
        (f"expire_snapshots({target}, older_than => {tomorrow}, retain_last => 1)", "GC is disabled"),
        (f"rewrite_data_files({target}, options => map('rewrite-all', 'true'))", "compacts tables itself"),
        (f"rewrite_position_delete_files({target}, options => map('rewrite-all', 'true'))", "compacts tables itself"),
    ]:
        with pytest.raises(Exception, match=refusal):
            spark.run(f"CALL {spark.catalog}.system.{call}")
    for statement in ("CREATE BRANCH b", "CREATE TAG t"):
        with pytest.raises(Exception, match="branches or tags"):
            spark.run(f"ALTER TABLE {spark.name(table)} {statement}")
    # An engine may ignore gc.enabled. Then its keys are what stops it.
    store = local.file_system(site.with_engine_keys().store)
    for key in before:
        with pytest.raises(OSError, match="ACCESS_DENIED"):
            store.delete_file(key)
    assert spark.select(table) == rows_in(node, table) == want

    with contextlib.suppress(Exception):  # Spark gives up the purge, before or after the drop.
        spark.run(f"DROP TABLE {spark.name(table)} PURGE")
    if table not in node.call("GET", "/v1/tables").decode():
        node.call("POST", f"/v1/tables/{table}/undrop")
    assert objects_of(site, node, table) >= before
    assert spark.select(table) == rows_in(node, table) == want


def objects_of(cluster, node, table):
    prefix = node.load(table)["metadata"]["location"].removeprefix("s3://")
    folders = (pyarrow.fs.FileSelector(f"{prefix}/{folder}/", recursive=True) for folder in ("data", "iceberg"))
    return {f.path for folder in folders for f in local.file_system(cluster.store).get_file_info(folder) if f.is_file}


def test_a_lost_reply_lands_the_commit_once(site, writer):
    table, node = new_table(site, properties=writers.updatable_by(type(writer)))
    with Proxy(site.urls[0]) as proxy:
        engine = type(writer)(site, proxy.url)
        for statement in (lambda: engine.insert(table, [(10, 0, 10)]), lambda: engine.update(table, "n = 1", 100)):
            proxy.loses_reply = True
            if isinstance(engine, writers.Spark):
                statement()  # It looks for its snapshot's id, and finds it.
            else:
                with contextlib.suppress(Exception):
                    statement()
            site.node(2).call("POST", *proxy.commits[-1])  # as a client that tries again would
    assert rows_in(node, table) == [TEN[0], (1, 0, 101), *TEN[2:], (10, 0, 10)]
    assert commits_in(node, table) == [("append", 1, 0), ("update", 1, 1)]


def test_a_long_session_sees_its_own_commits(site):
    """With its cache on, Spark keeps one loaded table, and so one pin."""
    table, node = new_table(site)
    spark = writers.Spark(site, site.urls[0], cached=True)
    for i in range(1, 4):
        append(node, table, [(100 + i, 0, 0)])
        spark.update(table, "n = 1", 1)
        assert spark.select(table) == rows_in(node, table)
    assert rows_in(node, table)[1] == (1, 0, 4)


def test_a_long_session_recovers_from_a_failed_commit(site):
    table, node = new_table(site, TEN, [*writers.COLUMNS[:2], {"name": "v", "type": "double"}])
    spark = writers.Spark(site, site.urls[0], cached=True)
    with pytest.raises(Exception, match="finite number"):
        spark.run(f"INSERT INTO {spark.name(table)} VALUES (10, 0, double('NaN'))")
    append(node, table, [(11, 0, 0)])
    with contextlib.suppress(Exception):  # It reads the table that Spark has kept, though the pin has moved on.
        spark.update(table, "n = 1", 100)
    append(node, table, [(12, 0, 0)])
    spark.update(table, "n = 2", 100)
    assert rows_in(node, table, "n.eq.2") == [(2, 0, 102)]


def test_many_rows_of_many_columns(site, writer):
    width, height = 200, 125_000  # By default, an engine's pages for these do not fit in the memory for a row group.
    table, node = new_table(site, None, [{"name": f"c{i}", "type": "long"} for i in range(width)])
    if isinstance(writer, writers.PyIceberg):
        writer.load(table).append(pyarrow.table(dict.fromkeys((f"c{i}" for i in range(width)), pyarrow.array(range(height)))))
    else:
        writer.run(f"INSERT INTO {writer.name(table)} SELECT {', '.join(['id'] * width)} FROM range({height}) AS r(id)")
    assert commits_in(node, table) == [("append", height, 0)]


@pytest.fixture
def slow(tmp_path):
    yield from cluster_with(tmp_path, "30s", "--store-latency", "20ms", "--catalog-latency", "20ms")


def test_a_node_killed_in_the_middle_of_a_commit(slow, tmp_path):
    """The node dies ever later in an UPDATE's commit. The engine's further requests go to another node."""
    victim = next(p for p in json.loads((tmp_path / "cluster.json").read_text())["processes"] if p.get("url") == slow.urls[0])
    pid, (table, node), outcomes = victim["pid"], new_table(slow), []
    with Proxy(slow.urls[0]) as proxy, contextlib.ExitStack() as restarted:
        connected, began = [kind(slow, proxy.url) for kind in writers.ALL], []
        proxy.before = lambda: began.append(time.monotonic())
        connected[1].update(table, "n < 5", 100)
        commit_takes, updates = time.monotonic() - began[0], 1
        for step, engine in zip(range(12), itertools.cycle(connected)):
            killer = threading.Timer(commit_takes * step / 11, os.kill, (pid, signal.SIGKILL))

            def before():
                proxy.target = slow.urls[2]
                killer.start()

            def after(count):
                return [(n, lane, v + 100 * count * (n < 5)) for n, lane, v in TEN]

            proxy.target, proxy.before, acknowledged = slow.urls[0], before, False
            with contextlib.suppress(Exception):
                engine.update(table, "n < 5", 100)
                acknowledged = True
            killer.join()
            found = rows_in(node, table)
            assert found == after(updates + 1) or not acknowledged and found == after(updates)
            outcomes.append((acknowledged, found == after(updates + 1)))
            try:
                node.call("POST", *proxy.commits[-1])
                updates += 1
            except RuntimeError as refusal:  # An engine may delete the files of a commit that it takes for failed.
                assert "does not exist" in str(refusal)
            assert rows_in(node, table) == after(updates)
            assert commits_in(node, table) == [("update", 5, 5)] * updates

            process = restarted.enter_context(subprocess.Popen(victim["argv"], env=dict(e.split("=", 1) for e in victim["env"])))
            restarted.callback(process.kill)
            pid = process.pid
            slow.node(0).call("GET", "/readyz")
    print("acknowledged and landed:", outcomes)
    assert (False, False) in outcomes, "no commit was cut short"


@pytest.fixture(scope="module")
def hasty(tmp_path_factory):
    yield from cluster_with(tmp_path_factory.mktemp("hasty"), "1s")


def test_engines_paused_past_their_pins(hasty):
    tables = [new_table(hasty, properties=SNAPSHOT) for _ in writers.ALL]
    idle, node = new_table(hasty)
    session = writers.Spark(hasty, hasty.urls[0]).load(idle)
    version = append(node, idle, [(10, 0, 10)])
    session.refresh()
    assert session.currentSnapshot().sequenceNumber() >= version

    def paused(kind, table, node):
        def epoch():
            append(node, table, [(10, 1, 10)])
            return int(re.search(r"/iceberg/(\d+)-", node.load(table)["metadata-location"])[1])

        def pause():
            began = epoch()
            wait_until(lambda: epoch() >= began + VIEW_EPOCHS, "the view lapsed", 300)

        with Proxy(hasty.urls[0], before=pause) as proxy:
            engine = kind(hasty, proxy.url)
            with pytest.raises(Exception, match="has lapsed"):
                engine.delete(table, "n = 1")
            assert rows_in(node, table, "lane.eq.0") == TEN
            engine.delete(table, "n = 1")
            assert rows_in(node, table, "lane.eq.0") == [TEN[0], *TEN[2:]]

    with concurrent.futures.ThreadPoolExecutor() as pool:
        for done in [pool.submit(paused, kind, *table) for kind, table in zip(writers.ALL, tables)]:
            done.result()
    session.refresh()
    assert session.currentSnapshot().sequenceNumber() >= version
