"""DuckDB, Spark and PyIceberg create, alter, rename and drop tables and namespaces through /iceberg/rw, with only a token."""

import base64
import functools
import itertools
import json
import random
import re
import subprocess

import pyarrow
import pytest
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import IntegerType, LongType, StringType

import engines
import local
import writers
from proxy import Proxy
from test_readers import wait_until
from writers import append, rows_in

pytestmark = pytest.mark.xdist_group("definitions")
names = (f"d{i}" for i in itertools.count())
TEN = [(n, 0, n) for n in range(10)]


class SQL:
    """Says in SQL what the tests ask for. Tables are given as namespace.table."""

    def sql(self, statement, *tables):
        return self.run(statement.format(*(self.name("").removesuffix("default.") + table for table in tables)))

    def create_namespace(self, namespace):
        self.sql("CREATE SCHEMA {}", namespace)

    def drop_namespace(self, namespace):
        self.sql("DROP SCHEMA {}", namespace)

    def create(self, table):
        self.sql("CREATE TABLE {} (n bigint NOT NULL, lane int, v bigint)", table)

    def create_as(self, table, source, where):
        self.sql(f"CREATE TABLE {{}} AS SELECT * FROM {{}} WHERE {where}", table, source)

    def alter(self, table):
        for change in self.changes:
            self.sql(f"ALTER TABLE {{}} {change}", table)

    def rename(self, table, bare):
        self.sql(f"ALTER TABLE {{}} RENAME TO {self.renamed(table, bare)}", table)

    def drop(self, table):
        self.sql("DROP TABLE {}", table)

    def refusals(self, table):
        return [(words, functools.partial(self.sql, statement, table, f"{table}_x")) for statement, words in self.refused]


class DuckDB(SQL, writers.DuckDB):
    changes = ["RENAME COLUMN v TO w", "ALTER COLUMN lane TYPE bigint", "DROP COLUMN n", "ADD COLUMN a varchar", "ADD COLUMN b bigint"]
    refused = [("CREATE TABLE {1} (n time[])", "the type of column"), ("CREATE TABLE {1} (n time)", "the type of column"),
               ("CREATE TABLE {1} (n int) PARTITIONED BY (n)", "partition specs"), ("ALTER TABLE {0} SET PARTITIONED BY (lane)", "partition specs"),
               ("CREATE TABLE {1} (n int) WITH ('format-version' = 3)", "always 2")]

    def renamed(self, table, bare):
        return bare


class Spark(SQL, writers.Spark):
    changes = ["RENAME COLUMN v TO w", "ALTER COLUMN lane TYPE bigint", "DROP COLUMN n", "ADD COLUMNS (a string, b bigint)"]
    refused = [("CREATE TABLE {1} (n map<double,int>)", "keys of the map"), ("CREATE TABLE {1} (n int) PARTITIONED BY (n)", "partition specs"),
               ("CREATE TABLE {1} (n int) LOCATION 's3://other/t'", "location"), ("ALTER TABLE {0} WRITE ORDERED BY v", "sort orders"),
               ("ALTER TABLE {0} CREATE BRANCH audit", "branches"), ("ALTER TABLE {0} ALTER COLUMN v FIRST", "moving columns"),
               ("ALTER TABLE {0} SET TBLPROPERTIES ('format-version' = '3')", "format version 3"),
               ("ALTER TABLE {0} SET TBLPROPERTIES ('write.delete.mode' = 'copy-on-write')", "always merge-on-read"),
               ("REPLACE TABLE {0} AS SELECT 1 AS n", "replacing a table"), ("CREATE VIEW {1} AS SELECT 1", "does not support endpoint")]

    def renamed(self, table, bare):
        return f"{table.split('.')[0]}.{bare}"


class PyIceberg(writers.PyIceberg):
    def create_namespace(self, namespace):
        self.catalog.create_namespace(namespace)

    def drop_namespace(self, namespace):
        self.catalog.drop_namespace(namespace)

    def create(self, table):
        self.catalog.create_table(table, writers.ARROW)

    def create_as(self, table, source, where):
        rows = self.catalog.load_table(source).scan(where).to_arrow()
        with self.catalog.create_table_transaction(table, rows.schema) as transaction:
            transaction.append(rows)

    def alter(self, table):
        with self.catalog.load_table(table).update_schema() as update:
            update.rename_column("v", "w").update_column("lane", LongType()).delete_column("n").add_column("a", StringType()).add_column("b", LongType())

    def rename(self, table, bare):
        self.catalog.rename_table(table, f"{table.split('.')[0]}.{bare}")

    def drop(self, table):
        self.catalog.purge_table(table)

    def refusals(self, table):
        loaded = self.catalog.load_table(table)
        return {"the type of column": lambda: self.catalog.create_table(f"{table}_x", pyarrow.schema({"n": pyarrow.list_(pyarrow.time64("us"))})),
                "partition specs": lambda: loaded.update_spec().add_identity("lane").commit(),
                "sort orders": lambda: loaded.update_sort_order().asc("v", IdentityTransform()).commit(),
                "branches or tags": lambda: loaded.manage_snapshots().create_tag(loaded.current_snapshot().snapshot_id, "audit").commit(),
                "is required": lambda: loaded.update_schema().make_column_optional("n").commit()}.items()


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    directory = tmp_path_factory.mktemp("definitions")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TURNTABLE_EPOCH_LENGTH", "3s")  # so that most tables are checkpointed before they are verified
        with local.up(directory, 0) as cluster:
            patch.undo()
            yield cluster
            subprocess.run([local.BINARY, "verify", "--dir", directory], check=True)


@pytest.fixture(scope="module", params=[PyIceberg, DuckDB, Spark])
def engine(request, site):
    return request.param(site, site.urls[0])


def get(node, path):
    return [json.loads(line) for line in node.call("GET", path).splitlines()]


def tables_in(node):
    return {table["name"] for table in get(node, "/v1/tables")[0]["tables"]}


def filled(node, columns=writers.COLUMNS):
    name = next(names)
    node.create(name, columns)
    append(node, name, TEN)
    return name


def test_a_table_and_its_namespace_from_creation_to_drop(site, engine):
    node, namespace = site.node(1), next(names)
    engine.create_namespace(namespace)
    engine.create(f"{namespace}.first")
    assert [column | {"required": column.get("required", False)} for column in writers.COLUMNS] == get(node, f"/v1/tables/{namespace}.first")[0]["columns"]
    append(node, f"{namespace}.first", TEN)
    engine.rename(f"{namespace}.first", "second")
    assert rows_in(node, f"{namespace}.second") == TEN
    with pytest.raises(Exception, match="not empty"):
        engine.drop_namespace(namespace)
    engine.drop(f"{namespace}.second")
    engine.drop_namespace(namespace)
    assert [namespace] not in get(node, "/iceberg/v1/namespaces")[0]["namespaces"]
    node.call("POST", f"/v1/tables/{namespace}.second/undrop")
    assert rows_in(node, f"{namespace}.second") == TEN


def test_columns_change_and_json_stays_json(site, engine):
    node = site.node(1)
    name = filled(node, [*writers.COLUMNS, {"name": "raw", "type": "json"}])
    engine.alter(f"default.{name}")
    node.append(name, '{"lane": 5000000000, "w": 10, "raw": {"k": 1}, "a": "x", "b": 1}')
    assert get(node, f"/v1/tables/{name}/rows")[-2:] == [{"lane": 0, "w": 9, "raw": None, "a": None, "b": None},
                                                        {"lane": 5000000000, "w": 10, "raw": {"k": 1}, "a": "x", "b": 1}]
    changes = [v for v in get(node, f"/v1/tables/{name}/versions") if v["kind"] not in ("append", "checkpoint")]
    assert len(changes) == len(getattr(engine, "changes", [None])) and all(v["by"] not in ("", "first") for v in changes)


def test_a_change_back_to_an_earlier_schema(site, engine):
    """If that schema were listed, DuckDB would name it instead of sending it, and without any requirement."""
    node = site.node(1)
    name = filled(node)
    for old, new in ("v", "w"), ("w", "v"):
        if isinstance(engine, SQL):
            engine.sql(f"ALTER TABLE {{}} RENAME COLUMN {old} TO {new}", f"default.{name}")
        else:
            engine.load(name).update_schema().rename_column(old, new).commit()
    engine.insert(name, [(10, 0, 10)])
    assert engine.select(name) == rows_in(node, name) == [*TEN, (10, 0, 10)]


@pytest.mark.parametrize("where, rows", [("n >= 4", TEN[4:]), ("n < 0", [])])
def test_create_table_as_select(site, where, rows, engine):
    node, name = site.node(1), next(names)
    source = filled(node)
    engine.create_as(f"default.{name}", f"default.{source}", where)
    assert rows_in(node, name) == rows
    append(node, name, [(10, 0, 10)])
    engine.insert(name, [(11, 0, 11)])
    assert engine.select(name) == [*rows, (10, 0, 10), (11, 0, 11)]


def test_a_token_for_one_name_can_create_that_table_with_rows(site):
    name = next(names)
    catalog = engines.PyIceberg(site.token_only("admin", [name]), site.urls[2], "iceberg/rw").catalog
    with catalog.create_table_transaction(f"default.{name}", writers.ARROW) as transaction:
        transaction.append(PyIceberg.arrow(TEN))
    assert rows_in(site.node(1), name) == TEN


def test_spark_renews_its_keys_for_a_table_that_has_no_name_yet(site):
    with Proxy(site.urls[0]) as proxy:
        # Spark is handed useless keys, so it can write only with those that it asks for afterwards.
        proxy.rewrite = lambda path, answer: answer if "/credentials" in path else re.sub(
            rb'("s3.secret-access-key"|"s3.session-token-expires-at-ms"):"\w+"', rb'\1:"1"', answer)
        Spark(site, proxy.url).sql("CREATE TABLE {} AS SELECT 1 AS n, 2 AS lane, 3 AS v", "default.slow")
    assert rows_in(site.node(1), "slow") == [(1, 2, 3)]


def test_a_table_that_takes_the_name_meanwhile_is_left_alone(site, engine):
    node, name = site.node(1), next(names)
    source = filled(node)
    with Proxy(site.urls[0], lambda: (node.create(name, writers.COLUMNS), append(node, name, TEN[:1]))) as proxy:
        with pytest.raises(Exception, match="already exists"):
            type(engine)(site, proxy.url).create_as(f"default.{name}", f"default.{source}", "n >= 0")
    assert rows_in(node, name) == TEN[:1]


def test_a_creation_that_is_sent_again_lands_once(site):
    node, name = site.node(1), next(names)
    with Proxy(site.urls[0]) as proxy:
        PyIceberg(site, proxy.url).create_as(f"default.{name}", f"default.{filled(node)}", "n >= 0")
    path, body, headers = proxy.commits[0]
    node.call("POST", path, body, headers)
    with pytest.raises(RuntimeError, match="409.*already exists"):  # Other rows must not seem to have landed.
        node.call("POST", path, re.sub(rb'"snapshot-id": ?\d+', b'"snapshot-id":7', body), headers)
    assert rows_in(node, name) == TEN


def test_a_query_that_fails_leaves_no_table(site, engine):
    node, name = site.node(1), next(names)
    source = filled(node)
    with pytest.raises(Exception, match="half-way"):
        if isinstance(engine, SQL):
            fail = "error" if isinstance(engine, DuckDB) else "raise_error"
            engine.create_as(f"default.{name}", f"default.{source}", f"CASE WHEN n < 9 THEN true ELSE {fail}('half-way') END")
        else:
            with engine.catalog.create_table_transaction(f"default.{name}", writers.ARROW) as transaction:
                transaction.append(engine.arrow(TEN))
                raise RuntimeError("half-way")
    assert name not in tables_in(node)
    engine.create_as(f"default.{name}", f"default.{source}", "n >= 0")
    assert rows_in(node, name) == TEN


def test_what_is_not_supported_is_refused_in_words(site, engine):
    node = site.node(1)
    name = filled(node)
    before = tables_in(node)
    for words, attempt in engine.refusals(f"default.{name}"):
        with pytest.raises(Exception, match=words):
            attempt()
    assert tables_in(node) == before
    assert {v["kind"] for v in get(node, f"/v1/tables/{name}/versions")} <= {"append", "checkpoint"}


def test_spark_keeps_comments_and_properties_and_sees_its_own_changes_from_its_cache(site):
    spark, name = Spark(site, site.urls[0], cached=True), f"default.{next(names)}"
    spark.sql("CREATE TABLE {} (n bigint COMMENT 'a count') COMMENT 'of parcels' TBLPROPERTIES ('team' = 'north')", name)
    spark.sql("INSERT INTO {} VALUES (1)", name)
    spark.sql("ALTER TABLE {} ADD COLUMN v int COMMENT 'a value'", name)
    spark.sql("ALTER TABLE {} UNSET TBLPROPERTIES ('team')", name)
    spark.sql("INSERT INTO {} VALUES (2, 3)", name)
    assert sorted(map(tuple, spark.sql("SELECT * FROM {}", name))) == [(1, None), (2, 3)]
    metadata = site.node(1).load(name.removeprefix("default."))["metadata"]
    assert [field["doc"] for field in metadata["schemas"][-1]["fields"]] == ["a count", "a value"]
    assert metadata["properties"]["comment"] == "of parcels" and "team" not in metadata["properties"]


def test_the_repeat_of_an_alteration_that_has_landed_is_not_refused(site):
    node = site.node(1)
    name = filled(node)
    first, repeat = (PyIceberg(site, site.urls[0]).load(name) for _ in range(2))
    for loaded in first, repeat:
        loaded.update_schema().rename_column("v", "w").add_column("a", LongType()).commit()
    assert [c.name for c in repeat.schema().fields] == ["n", "lane", "w", "a"]
    assert len([v for v in get(node, f"/v1/tables/{name}/versions") if v["kind"] not in ("append", "checkpoint")]) == 1


@pytest.mark.parametrize("alter", [
    lambda u: u.rename_column("v", "w"), lambda u: u.add_column("a", LongType()), lambda u: u.delete_column("v"), lambda u: u.update_column("lane", LongType()),
    lambda u: u.rename_column("v", "w").add_column("a", LongType(), "a comment"),
], ids=["rename", "add", "drop", "widen", "several"])
def test_the_repeat_of_an_alteration_is_not_refused_after_a_later_one(site, alter):
    node = site.node(1)
    name = filled(node)
    first, repeat, other = (PyIceberg(site, url).load(name) for url in site.urls[:3])
    alter(first.update_schema()).commit()
    node.call("POST", f"/v1/tables/{name}/columns", json.dumps({"name": "later", "type": "long"}))
    columns = get(node, f"/v1/tables/{name}")[0]["columns"]
    alter(repeat.update_schema()).commit()
    with pytest.raises(Exception, match="Requirement failed"):
        alter(other.update_schema()).add_column("b", LongType()).commit()
    assert get(node, f"/v1/tables/{name}")[0]["columns"] == columns


@pytest.mark.parametrize("alter, undo", [
    (lambda u: u.rename_column("v", "w"), lambda u: u.rename_column("w", "v")),
    (lambda u: u.add_column("a", LongType()), lambda u: u.delete_column("a")),
    (lambda u: u.delete_column("lane").update_column("v", doc="one"), lambda u: u.update_column("v", doc="another")),
], ids=["rename", "add", "comment"])
def test_a_stale_alteration_does_not_pass_for_the_repeat_of_one_that_was_undone(site, alter, undo):
    name, engine = filled(site.node(1)), PyIceberg(site, site.urls[0])
    first, stale = engine.load(name), engine.load(name)
    alter(first.update_schema()).commit()
    undo(first.update_schema()).commit()
    with pytest.raises(Exception, match="a later one has changed it again"):
        alter(stale.update_schema()).commit()
    assert engine.load(name).schema() == first.schema()


@pytest.mark.parametrize("alter, undo", [
    (lambda u: u.delete_column("v"), lambda u: u.add_column("v", LongType())),
    (lambda u: u.rename_column("v", "w"), lambda u: u.add_column("v", LongType())),
    (lambda u: u.update_column("lane", LongType()), lambda u: u.delete_column("lane").add_column("lane", IntegerType())),
], ids=["drop", "rename", "widen"])
def test_a_stale_alteration_does_not_succeed_once_another_column_has_the_name(site, alter, undo):
    name, engine = filled(site.node(1)), PyIceberg(site, site.urls[0])
    first, stale = engine.load(name), engine.load(name)
    alter(first.update_schema()).commit()
    undo(first.update_schema()).commit()
    with pytest.raises(Exception, match="a later one has changed it again"):
        alter(stale.update_schema()).commit()
    assert engine.load(name).schema() == first.schema()


def test_the_repeat_of_an_alteration_that_reuses_a_name_is_not_refused_after_a_later_one(site):
    node = site.node(1)
    name = filled(node)
    first, repeat = (PyIceberg(site, site.urls[0]).load(name) for _ in range(2))
    for loaded in first, repeat:
        loaded.update_schema().delete_column("v").add_column("v", LongType()).commit()
        node.call("POST", f"/v1/tables/{name}/columns", json.dumps({"name": "later", "type": "long"}))
    assert [c.name for c in repeat.schema().fields] == ["n", "lane", "v", "later"]


def test_engines_filter_a_large_table_after_an_alteration(site):
    """A load copies 32 MiB. Beyond that, a read must fail until the files have been renewed, though no one writes to the table."""
    node, name, dice = site.node(1), next(names), random.Random(0)
    node.create(name, [{"name": "n", "type": "long"}, {"name": "x", "type": "float"}, {"name": "noise", "type": "binary"}])
    for _ in range(40):  # MiB
        node.append(name, "".join(json.dumps({"n": n, "x": 1, "noise": base64.b64encode(dice.randbytes(1 << 15)).decode()}) + "\n" for n in range(32)))
    node.call("DELETE", f"/v1/tables/{name}/rows?where=n.eq.0")
    wait_until(lambda: get(node, f"/v1/tables/{name}/versions")[-1]["kind"] == "checkpoint", "the rows were in data files", 300)
    pyiceberg, duckdb = PyIceberg(site, site.urls[0]), writers.DuckDB(site, site.urls[1])

    def by_duckdb(where):
        return duckdb.run(f"SELECT n FROM turntable.default.{name} WHERE {where}")

    def is_read(read, want):
        try:
            rows = read()
        except Exception as error:
            assert "load-the-table-again-later" in str(error)
            return False
        assert len(rows) == want
        return True

    node.call("PATCH", f"/v1/tables/{name}/columns/x", json.dumps({"type": "double"}))
    wait_until(lambda: is_read(lambda: by_duckdb("x > 0.999999999"), 40 * 31), "DuckDB could read the table", 300)
    altered = pyiceberg.load(name)
    altered.update_schema().add_column("s", StringType()).commit()
    assert by_duckdb("s != 'a'") == []
    is_read(altered.scan("s != 'a'").to_arrow, 0)
    wait_until(lambda: is_read(pyiceberg.load(name).scan("s != 'a'").to_arrow, 0), "PyIceberg could read the table", 300)
    assert is_read(pyiceberg.load(name).scan("x > 0.999999999", ("n",)).to_arrow, 40 * 31)


def test_pyiceberg_filters_a_large_table_whose_widened_column_has_only_nulls(site):
    """Statistics do not show such a column's width."""
    node, name, dice = site.node(1), next(names), random.Random(0)
    node.create(name, [{"name": "n", "type": "long"}, {"name": "unset", "type": "int"}, {"name": "noise", "type": "binary"}])
    for _ in range(40):  # MiB
        node.append(name, "".join(json.dumps({"n": n, "noise": base64.b64encode(dice.randbytes(1 << 15)).decode()}) + "\n" for n in range(32)))
    for _ in range(2):  # The first checkpoint may have begun before most of them.
        node.append(name, json.dumps({"n": 99}) + "\n")
        wait_until(lambda: get(node, f"/v1/tables/{name}/versions")[-1]["kind"] == "checkpoint", "the rows were in data files", 300)
    node.call("PATCH", f"/v1/tables/{name}/columns/unset", json.dumps({"type": "long"}))
    engine = PyIceberg(site, site.urls[0])

    def is_read():
        table = engine.load(name)
        try:
            found = len(table.scan("unset != 5000000000", ("n",)).to_arrow())
        except Exception as error:
            assert "load-the-table-again-later" in str(error)
            return False
        assert (found, len(table.scan("unset IS NULL", ("n",)).to_arrow())) == (0, 40 * 32 + 2)
        return True

    wait_until(is_read, "PyIceberg could read the table", 300)


def test_no_snapshot_has_new_columns_and_outdated_files(site):
    """The rows that come with an alteration are appended to the older files, just before the base that replaces those."""
    node, name = site.node(1), next(names)
    node.create(name, [{"name": "n", "type": "long"}, {"name": "x", "type": "float"}])
    node.append(name, '{"n": 1, "x": 1}')
    pyiceberg, duckdb = PyIceberg(site, site.urls[0]), writers.DuckDB(site, site.urls[1])
    place = pyiceberg.load(name).current_snapshot().snapshot_id
    node.call("POST", f"/v1/tables/{name}/columns", json.dumps({"name": "s", "type": "string"}))
    node.call("PATCH", f"/v1/tables/{name}/columns/x", json.dumps({"type": "double"}))
    node.append(name, '{"n": 2, "x": 1, "s": "b"}')
    table = pyiceberg.load(name)
    assert table.incremental_append_scan(from_snapshot_id_exclusive=place).to_arrow()["n"].to_pylist() == [2]

    def by_pyiceberg(at):
        return table.scan("s != 'a'", snapshot_id=at).to_arrow()["n"].to_pylist()

    def by_duckdb(at):
        return [n for n, in duckdb.run(f"SELECT n FROM turntable.default.{name} AT (VERSION => {at}) WHERE x > 0.999999999 ORDER BY n")]

    mixed, base, newest = (s.snapshot_id for s in table.snapshots()[-3:])
    for read, want in (by_pyiceberg, [2]), (by_duckdb, [1, 2]):
        assert read(base) == read(newest) == want
        with pytest.raises(Exception, match="only-incremental-reads-can-use-this-snapshot"):
            print(read(mixed))


def test_pyiceberg_appends_to_and_follows_a_large_table_whose_files_are_withheld(site):
    node, name, dice = site.node(1), next(names), random.Random(0)
    node.create(name, [{"name": "n", "type": "long"}, {"name": "noise", "type": "binary"}])
    for _ in range(40):  # MiB
        node.append(name, "".join(json.dumps({"n": n, "noise": base64.b64encode(dice.randbytes(1 << 15)).decode()}) + "\n" for n in range(32)))
    for _ in range(2):  # The first checkpoint may have begun before most of them.
        node.append(name, json.dumps({"n": 99}) + "\n")
        wait_until(lambda: get(node, f"/v1/tables/{name}/versions")[-1]["kind"] == "checkpoint", "the rows were in data files", 300)
    with Proxy(site.urls[0]) as proxy:
        engine = PyIceberg(site, proxy.url)
        place = engine.load(name).current_snapshot().snapshot_id
        node.call("POST", f"/v1/tables/{name}/columns", json.dumps({"name": "s", "type": "string"}))
        node.append(name, json.dumps({"n": 100}) + "\n")

        # A load would wait for the renewal, so this one is made as another engine, and given PyIceberg's list.
        session = engine.catalog._session
        version = session.headers.pop("X-Client-Version")
        proxy.rewrite = lambda _, answer: re.sub(rb"(\.rw)?\.list\.avro", b".withheld.list.avro", answer)
        withheld = engine.load(name)
        session.headers["X-Client-Version"], proxy.rewrite = version, lambda _, answer: answer

        row = pyarrow.table({"n": [101]})
        for fails in withheld.scan().to_arrow, lambda: withheld.delete("n = 1"), lambda: withheld.transaction().overwrite(row):
            with pytest.raises(Exception, match="load-the-table-again-later"):
                fails()
        withheld.append(row)
        assert withheld.incremental_append_scan(from_snapshot_id_exclusive=place).to_arrow()["n"].sort().to_pylist() == [100, 101]
    assert len(get(node, f"/v1/tables/{name}/rows?columns=n")) == 40 * 32 + 4


def test_pyiceberg_filters_rows_from_before_an_alteration(site):
    """It applies a filter to each file's own columns, so it must get none of the older files, with or without deleted rows."""
    node, name = site.node(1), next(names)
    node.create(name, [{"name": "n", "type": "long"}, {"name": "unset", "type": "int"}, {"name": "x", "type": "float"}])
    node.append(name, '{"n": 1, "x": 1}\n{"n": 2}\n{"n": 3, "x": 1}')
    wait_until(lambda: get(node, f"/v1/tables/{name}/versions")[-1]["kind"] == "checkpoint", "the rows were in a data file", 300)
    engine = PyIceberg(site, site.urls[0])

    def found(where):
        return sorted(engine.load(name).scan(where).to_arrow()["n"].to_pylist())

    assert found("true") == [1, 2, 3]
    node.call("PATCH", f"/v1/tables/{name}/columns/unset", json.dumps({"type": "long"}))
    assert found("unset != 5000000000") == []
    node.call("PATCH", f"/v1/tables/{name}/columns/x", json.dumps({"type": "double"}))
    writers.DuckDB(site, site.urls[1]).delete(name, "n = 1")
    assert found("x > 0.999999999") == [3]
    node.call("POST", f"/v1/tables/{name}/columns", json.dumps({"name": "s", "type": "string"}))
    assert found("s != 'a'") == []
    engine.delete(name, "x > 0.999999999")
    assert [row["n"] for row in get(node, f"/v1/tables/{name}/rows")] == [2]
