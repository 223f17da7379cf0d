"""Every engine sees one row for each key as soon as a write is acknowledged, and no statement brings an older row back."""

import json
import re
import uuid
from collections.abc import Iterator
from typing import Any

import engines
import local
import polars
import pytest
import writers
from proxy import Proxy
from test_statements import cluster_with
from test_transactions import keyed_table

pytestmark = pytest.mark.xdist_group("keyed_tables")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[local.Cluster]:
    yield from cluster_with(tmp_path_factory.mktemp("keyed_tables"), "10s")


def changed_table(node: local.Node) -> str:
    """Its key is n, and lane decides among a key's rows."""
    table = "t" + uuid.uuid4().hex
    columns = [{"name": "n", "type": "long", "required": True}, {"name": "lane", "type": "int", "required": True}, {"name": "v", "type": "long"}]
    node.call("PUT", f"/v1/tables/{table}", json.dumps({"columns": columns, "key": ["n"], "newest_by": "lane"}))
    writers.append(node, table, [(n, 5, 0) for n in range(1, 6)])
    node.load(table)
    writers.append(node, table, [(1, 6, 10), (2, 4, 99), (3, 6, 99), (3, 6, 30)])
    node.append(table, '{"n": 4, "lane": 5, "_turntable_deleted": true}\n{"n": 9, "lane": 5, "_turntable_deleted": true}\n')
    return table


class Polars(engines.PyIceberg):
    """With its default reader. The native one alone refuses a delete file that is for several data files."""

    def read(self, table: str, where: str = "true", version: int | None = None) -> Any:
        return polars.scan_iceberg(self.catalog.load_table(f"default.{table}"), snapshot_id=version).filter(polars.sql_expr(where)).collect().to_arrow()


@pytest.mark.parametrize("kind", [*engines.ALL, Polars])
def test_an_engine_reads_one_row_for_each_key(cluster: local.Cluster, kind: Any) -> None:
    engine, node = kind(cluster.token_only(), cluster.urls[1]), cluster.node(0)
    table = changed_table(node)

    def rows() -> list[tuple[int, ...]]:
        return sorted(tuple(row.values()) for row in engine.read(table).to_pylist())

    assert rows() == [(1, 6, 10), (2, 5, 0), (3, 6, 30), (5, 5, 0)]
    writers.append(node, table, [(4, 4, 99), (5, 5, 50), (9, 5, 90)])
    assert rows() == [(1, 6, 10), (2, 5, 0), (3, 6, 30), (5, 5, 50), (9, 5, 90)]


@pytest.mark.parametrize("kind", [writers.DuckDB, writers.Spark])
def test_statements_bring_no_older_row_back(cluster: local.Cluster, kind: Any) -> None:
    writer, node = kind(cluster, cluster.urls[1]), cluster.node(0)
    table = changed_table(node)
    writer.delete(table, "v = 10")
    writer.run(f"UPDATE {writer.name(table)} SET lane = 1 WHERE n = 3")
    writer.run(f"UPDATE {writer.name(table)} SET n = 7 WHERE n = 2")
    writer.insert(table, [(5, 6, 50)])
    writer.merge(table, [(5, 6, 51), (8, 1, 80)])
    assert writers.rows_in(node, table) == writer.select(table) == [(3, 1, 30), (5, 6, 51), (7, 5, 0), (8, 1, 80)]


def test_pyiceberg_rewrites_a_file_that_has_dead_rows(cluster: local.Cluster) -> None:
    writer, node = writers.PyIceberg(cluster, cluster.urls[1]), cluster.node(0)
    table = changed_table(node)
    writer.delete(table, "v = 10")
    assert writers.rows_in(node, table) == [(2, 5, 0), (3, 6, 30), (5, 5, 0)]


def test_an_update_of_a_row_that_has_been_superseded_is_refused(cluster: local.Cluster) -> None:
    writer, node = writers.DuckDB(cluster, cluster.urls[1]), cluster.node(0)
    table = changed_table(node)
    writer.run("BEGIN")
    writer.update(table, "n = 5", 1)
    writers.append(node, table, [(5, 5, 50)])
    with pytest.raises(Exception, match="changed or deleted"):
        writer.run("COMMIT")
    assert writers.rows_in(node, table, "n.eq.5") == [(5, 5, 50)]


@pytest.mark.parametrize(("statement", "want"), [("UPDATE {} SET v = 1", [(5, 5, 1)]), ("UPDATE {} SET lane = 1", [(5, 1, 0)]), ("DELETE FROM {}", [])])
def test_a_write_that_lost_to_a_statements_row_does_not_refuse_it(cluster: local.Cluster, statement: str, want: list[Any]) -> None:
    writer, node = writers.DuckDB(cluster, cluster.urls[1]), cluster.node(0)
    table = changed_table(node)
    writer.run("BEGIN")
    writer.run(statement.format(writer.name(table)) + " WHERE n = 5")
    writers.append(node, table, [(5, 4, 99)])
    writer.run("COMMIT")
    assert writers.rows_in(node, table, "n.eq.5") == writer.select(table, "n = 5") == want


def test_an_older_removal_refuses_an_update_whose_row_would_lose_to_it(cluster: local.Cluster) -> None:
    writer, node = writers.DuckDB(cluster, cluster.urls[1]), cluster.node(0)
    table = changed_table(node)
    writer.run("BEGIN")
    writer.run(f"UPDATE {writer.name(table)} SET lane = 1 WHERE n = 5")
    node.append(table, '{"n": 5, "lane": 4, "_turntable_deleted": true}')
    with pytest.raises(Exception, match="changed or deleted"):
        writer.run("COMMIT")
    assert writers.rows_in(node, table, "n.eq.5") == [(5, 5, 0)]


@pytest.mark.filterwarnings("ignore:Merge on read", "ignore:Delete operation did not match")
@pytest.mark.parametrize("kind", writers.ALL)
def test_an_insert_makes_the_same_commit_as_a_statement_that_found_no_row(cluster: local.Cluster, kind: Any) -> None:
    """That is why an insert can conflict. Once an engine's two commits differ, its inserts must land."""
    first, second = (keyed_table(cluster, [(1, 1, 1)])[0] for _ in range(2))
    with Proxy(cluster.urls[1]) as proxy:
        writer = kind(cluster, proxy.url)
        writer.insert(first, [(8, 1, 80)])
        if kind is writers.PyIceberg:
            writer.load(second).overwrite(writer.arrow([(8, 1, 80)]), "n = 8")
        else:
            writer.run(f"MERGE INTO {writer.name(second)} t USING (SELECT 8 AS n) s ON t.n = s.n WHEN NOT MATCHED THEN INSERT (n, lane, v) VALUES (s.n, 1, 80)")
    inserted, merged = (re.sub(rb's3://[^"]*|[0-9a-f-]{32,}|\d+', b"", body) for _, body, _ in proxy.commits)
    assert inserted == merged


def merge_beside_a_write(cluster: local.Cluster, kind: Any, other_key: int, matched: str) -> tuple[bool, list[tuple[int, ...]]]:
    """A depot writes key 8 after a MERGE has found that the table lacks it. Returns whether the MERGE was refused, and the rows of 5 and 8."""
    node = cluster.node(0)
    table = changed_table(node)
    writers.choose(node, table, writers.SNAPSHOT)
    unwritten = [[(8, 1, 99)]]

    def write() -> None:
        while unwritten:
            writers.append(node, table, unwritten.pop())

    with Proxy(cluster.urls[1], write) as proxy:
        writer, refused = kind(cluster, proxy.url), False
        if kind is writers.Spark and matched:  # It loads the table again, and commits onto that.
            proxy.on_load = lambda: proxy.loads == 2 and write()
        try:
            writer.run(f"""MERGE INTO {writer.name(table)} t USING (SELECT * FROM (VALUES ({other_key}, 5, 50), (8, 1, 80)) AS s(n, lane, v)) s
                           ON t.n = s.n {matched} WHEN NOT MATCHED THEN INSERT (n, lane, v) VALUES (s.n, s.lane, s.v)""")
        except Exception as error:
            if not (refused := "changed or deleted" in str(error)):
                raise
    return refused, writers.rows_in(node, table, "n.in.[5,8]")


@pytest.mark.parametrize(("kind", "other_key"), [(writers.DuckDB, 5), (writers.Spark, 5), (writers.Spark, 7)])
def test_a_merge_that_would_replace_a_write_is_refused(cluster: local.Cluster, kind: Any, other_key: int) -> None:
    assert merge_beside_a_write(cluster, kind, other_key, "WHEN MATCHED AND t.n = 5 THEN UPDATE SET v = s.v") == (True, [(5, 5, 0), (8, 1, 99)])


@pytest.mark.parametrize("kind", [writers.DuckDB, writers.Spark])
def test_a_merge_that_only_inserts_replaces_no_write(cluster: local.Cluster, kind: Any) -> None:
    assert merge_beside_a_write(cluster, kind, 7, "")[1] == [(5, 5, 0), (8, 1, 99)]


def test_an_incremental_read_never_takes_a_removal_for_a_row(cluster: local.Cluster) -> None:
    spark, node = engines.Spark(cluster.token_only(), cluster.urls[1]), cluster.node(0)
    table = changed_table(node)
    metadata = node.load(table)["metadata"]
    with pytest.raises(Exception, match="incremental-reads-cannot-show"):
        spark.read_between(table, metadata["snapshots"][0]["snapshot-id"], metadata["current-snapshot-id"])
