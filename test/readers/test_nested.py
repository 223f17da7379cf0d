"""Structs, lists and maps are read by all five engines, and written by the four that write."""

import json
from collections.abc import Iterator
from typing import Any

import engines
import local
import polars
import pyarrow
import pytest
import writers
from pyiceberg.types import StringType
from test_statements import cluster_with

pytestmark = pytest.mark.xdist_group("nested")
Row = dict[str, Any]
READERS = [*engines.ALL, engines.Polars]
TYPES = {"n": "long", "address": "struct<street:string,zip:string,geo:struct<lat:double,lon:double>>", "tags": "list<string>",
         "items": "list<struct<sku:string,sizes:list<int>>>", "rates": "map<string,double>"}
ROWS: list[Row] = [
    {"n": 1, "address": {"street": "Hauptstraße 1", "zip": "10115", "geo": {"lat": 52.5, "lon": None}}, "tags": ["a", None, ""],
     "items": [{"sku": "x", "sizes": [1, None, 3]}, {"sku": None, "sizes": []}], "rates": {"z": 1.5, "a": None}},
    {"n": 2, "address": {"street": None, "zip": "80331", "geo": {"lat": None, "lon": None}}, "tags": [], "items": [], "rates": {}},
    {"n": 3, "address": {"street": "", "zip": None, "geo": None}, "tags": None, "items": [None, {"sku": "y", "sizes": None}], "rates": None},
    {"n": 4, "address": None, "tags": [None], "items": None, "rates": {"": -0.5}},
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[local.Cluster]:
    yield from cluster_with(tmp_path_factory.mktemp("nested"), "30s")


def filled(node: local.Node, table: str, types: dict[str, str], rows: list[Row]) -> str:
    node.create(table, [{"name": name, "type": kind} for name, kind in types.items()])
    node.append(table, "\n".join(map(json.dumps, rows)))
    return table


def stored(node: local.Node, table: str) -> list[Row]:
    return sorted(map(json.loads, node.call("GET", f"/v1/tables/{table}/rows").splitlines()), key=lambda row: row["n"])


def as_rows(arrow: pyarrow.Table) -> list[Row]:
    return sorted(arrow.to_pylist(maps_as_pydicts="strict"), key=lambda row: row["n"])


def as_seen_by(kind: type, rows: list[Row]) -> list[Row]:
    """ClickHouse's tuples, arrays and maps can't be null, so it shows them empty. So does PyIceberg with a list of structs."""
    if kind is engines.PyIceberg:
        return [row | {"items": row["items"] or []} for row in rows]
    if kind is not engines.ClickHouse:
        return rows
    shown = []
    for row in rows:
        address = row["address"] or {"street": None, "zip": None, "geo": None}
        shown.append(row | {"address": address | {"geo": address["geo"] or {"lat": None, "lon": None}}, "tags": row["tags"] or [], "rates": row["rates"] or {},
                            "items": [{"sku": item and item["sku"], "sizes": (item and item["sizes"]) or []} for item in row["items"] or []]})
    return shown


@pytest.mark.parametrize("kind", READERS)
def test_engines_read_nested_values(cluster: local.Cluster, kind: type) -> None:
    table, engine = filled(cluster.node(0), f"nested_{kind.__name__.lower()}", TYPES, ROWS), kind(cluster.token_only(), cluster.urls[1])
    assert as_rows(engine.read(table)) == as_seen_by(kind, ROWS)
    for where, numbers in {"address.zip = '80331'": [2], "address.geo.lat > 50": [1], "address.zip IS NULL": [3, 4]}.items():
        assert sorted(engine.read(table, where)["n"].to_pylist()) == numbers, where


@pytest.mark.parametrize("kind", READERS)
def test_engines_read_eighteen_levels(cluster: local.Cluster, kind: type) -> None:
    deep, value = "long", json.loads("7")
    for _ in range(6):
        deep, value = f"struct<a:list<map<string,{deep}>>>", {"a": [{"k": value}, {}]}
    table = filled(cluster.node(0), f"deep_{kind.__name__.lower()}", {"n": "long", "deep": deep}, [{"n": 1, "deep": value}])
    assert as_rows(kind(cluster.token_only(), cluster.urls[1]).read(table)) == [{"n": 1, "deep": value}]


@pytest.mark.parametrize("kind", READERS)
def test_engines_see_a_struct_gain_a_field(cluster: local.Cluster, kind: type) -> None:
    node, engine = cluster.node(0), kind(cluster.token_only(), cluster.urls[1])
    table = filled(node, f"gains_{kind.__name__.lower()}", {"n": "long", "s": "struct<a:int,l:list<struct<x:int>>>"}, [{"n": 1, "s": {"a": 1, "l": [{"x": 1}]}}])
    assert len(engine.read(table)) == 1
    node.call("PATCH", f"/v1/tables/{table}/columns/s", json.dumps({"type": "struct<a:long,l:list<struct<x:int,y:string>>,b:string>"}))
    newer = {"n": 2, "s": {"a": 1 << 40, "l": [{"x": 2, "y": "y"}], "b": "b"}}
    node.append(table, json.dumps(newer))
    assert as_rows(engine.read(table)) == [{"n": 1, "s": {"a": 1, "l": [{"x": 1, "y": None}], "b": None}}, newer]
    assert engine.read(table, "s.b IS NULL")["n"].to_pylist() == [1]


@pytest.mark.parametrize("kind", [writers.DuckDB, writers.Spark])
def test_sql_writes_nested_values(cluster: local.Cluster, kind: type) -> None:
    node, writer = cluster.node(0), kind(cluster, cluster.urls[1])
    source = filled(node, f"nested_source_{kind.__name__.lower()}", TYPES, ROWS)
    table = f"{source}_copy"
    writer.run(f"CREATE TABLE {writer.name(table)} AS SELECT * FROM {writer.name(source)} WHERE n < 3")
    writer.run(f"INSERT INTO {writer.name(table)} SELECT * FROM {writer.name(source)} WHERE n >= 3")
    assert {c["name"]: c["type"] for c in json.loads(node.call("GET", f"/v1/tables/{table}"))["columns"]} == TYPES
    assert stored(node, table) == ROWS
    writer.run(f"UPDATE {writer.name(table)} SET n = 5 WHERE address.zip = '10115'")
    writer.delete(table, "address.zip = '80331'")
    assert stored(node, table) == [*ROWS[2:], ROWS[0] | {"n": 5}]


def test_spark_gives_structs_fields_but_takes_none(cluster: local.Cluster) -> None:
    node, spark = cluster.node(0), writers.Spark(cluster, cluster.urls[1])
    table = filled(node, "nested_altered", {"n": "long", "s": "struct<a:json,b:int>", "l": "list<struct<x:int>>"}, [{"n": 1, "s": {"a": [1]}}])
    spark.run(f"ALTER TABLE {spark.name(table)} ADD COLUMNS (m array<int>, l.element.y int, s.c string)")
    spark.run(f"INSERT INTO {spark.name(table)} VALUES (2, struct('{{}}', 1, 'c'), array(struct(1, 2)), array(3))")
    assert stored(node, table) == [{"n": 1, "s": {"a": [1], "b": None, "c": None}, "l": None, "m": None},
                                   {"n": 2, "s": {"a": {}, "b": 1, "c": "c"}, "l": [{"x": 1, "y": 2}], "m": [3]}]
    for change in "DROP COLUMN s.b", "RENAME COLUMN s.b TO d":
        with pytest.raises(Exception, match="can only gain fields"):
            spark.run(f"ALTER TABLE {spark.name(table)} {change}")


def test_pyiceberg_and_polars_write_nested_values(cluster: local.Cluster) -> None:
    node, writer, table = cluster.node(0), writers.PyIceberg(cluster, cluster.urls[1]), "nested_from_python"
    source = filled(node, "nested_source_python", TYPES, ROWS)
    rows = writer.load(source).scan().to_arrow()
    writer.delete(source, "n = 2")  # It rewrites the file. The rows that it keeps must be recognized, and keep their nulls.
    assert stored(node, source) == [ROWS[0], *ROWS[2:]]
    assert writers.commits_in(node, source)[-1][1:] == (0, 1)
    writer.catalog.create_table(f"default.{table}", rows.schema).append(rows.slice(0, 2))
    polars.DataFrame(rows.slice(2, 1)).write_iceberg(writer.load(table), mode="append")
    assert stored(node, table) == ROWS[:3]
    with writer.load(table).update_schema() as update:
        update.add_column(("address", "floor"), StringType())
    assert stored(node, table)[0]["address"] == ROWS[0]["address"] | {"floor": None}
