"""An alteration that another has overtaken, and a commit that a rename has, land if there is one right result."""

import concurrent.futures
import json
import re
from collections.abc import Callable, Iterator
from typing import Any

import local
import pytest
import writers
from proxy import Proxy
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import (
    CommitFailedException,
    CommitStateUnknownException,
    NoSuchTableError,
    RESTError,
)
from pyiceberg.types import LongType, NestedField, StringType, StructType
from test_statements import TEN, cluster_with, new_table
from writers import rows_in

pytestmark = [pytest.mark.xdist_group("overtaken"), pytest.mark.filterwarnings("ignore:Merge on read")]
arrow = writers.PyIceberg.arrow


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[local.Cluster]:
    yield from cluster_with(tmp_path_factory.mktemp("overtaken"), "30s")


def loads(site: local.Cluster, table: str, count: int) -> list[Any]:
    return [writers.PyIceberg(site, site.urls[i % 3]).load(table) for i in range(count)]


def names(node: local.Node, table: str) -> list[str]:
    return [column["name"] for column in json.loads(node.call("GET", f"/v1/tables/{table}"))["columns"]]


def rename(node: local.Node, table: str) -> str:
    node.call("PATCH", f"/v1/tables/{table}", json.dumps({"name": f"{table}_new"}))
    return f"{table}_new"


ALTERATIONS: dict[str, Callable[[Any], Any]] = {
    "add a": lambda u: u.add_column("a", LongType(), "first"),
    "add A": lambda u: u.add_column("A", StringType()),
    "add s": lambda u: u.add_column("s", StructType(NestedField(1, "g", LongType())), "nested"),
    "v to a": lambda u: u.rename_column("v", "a"),
    "drop v": lambda u: u.delete_column("v"),
    "comment v": lambda u: u.update_column("v", doc="a value"),
    "widen lane": lambda u: u.update_column("lane", LongType()),
}
CLASHES = {"add a", "add A", "v to a"}, {"v to a", "drop v", "comment v"}


@pytest.mark.parametrize("first", ALTERATIONS)
def test_an_overtaken_alteration_does_what_it_would_have_done_later_unless_it_clashes(site: local.Cluster, first: str) -> None:
    for second in ALTERATIONS.keys() - {first}:
        (control,), (fresh, stale) = loads(site, new_table(site)[0], 1), loads(site, new_table(site)[0], 2)
        for loaded in control, fresh:
            ALTERATIONS[first](loaded.update_schema()).commit()
        if any({first, second} <= clash for clash in CLASHES):
            with pytest.raises(CommitFailedException):
                ALTERATIONS[second](stale.update_schema()).commit()
        else:
            for loaded in control, stale:
                ALTERATIONS[second](loaded.update_schema()).commit()
            assert stale.schema() == control.schema(), second
        assert fresh.refresh().schema() == control.schema(), second


def test_columns_that_are_added_at_once_each_get_their_own_values(site: local.Cluster) -> None:
    table, node = new_table(site, None)

    def add(i: int, loaded: Any) -> None:
        loaded.update_schema().add_column(f"c{i}", LongType()).commit()
        loaded.append(arrow([(i, 0, 0)]).append_column(f"c{i}", [[i]]))

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(add, range(4), loads(site, table, 4)))
    rows = map(json.loads, node.call("GET", f"/v1/tables/{table}/rows").splitlines())
    assert {row["n"]: [row[f"c{i}"] for i in range(4)] for row in rows} == {n: [n if i == n else None for i in range(4)] for n in range(4)}


def test_the_repeat_of_an_overtaken_alteration_never_lands_again(site: local.Cluster) -> None:
    table, node = new_table(site)
    other, first, repeat, late = loads(site, table, 4)
    other.update_schema().add_column("a", LongType()).commit()
    for loaded in first, repeat:
        loaded.update_schema().add_column("b", LongType()).commit()
    node.call("DELETE", f"/v1/tables/{table}/columns/b")
    with pytest.raises(CommitStateUnknownException):
        late.update_schema().add_column("b", LongType()).commit()
    assert names(node, table) == ["n", "lane", "v", "a"]


@pytest.mark.parametrize("connect", [writers.DuckDB, lambda *where: writers.Spark(*where, tells=True)], ids=["DuckDB", "Spark"])
def test_alter_table_lands_beside_a_new_column(site: local.Cluster, connect: Any) -> None:
    table, node = new_table(site)
    with Proxy(site.urls[0], lambda: node.call("POST", f"/v1/tables/{table}/columns", '{"name": "a", "type": "long"}')) as proxy:
        proxy.action = b"add-schema"
        engine = connect(site, proxy.url)
        if isinstance(engine, writers.Spark):  # Its new column must keep the id that it asks for.
            with pytest.raises(Exception, match="Requirement failed"):
                engine.run(f"ALTER TABLE {engine.name(table)} ADD COLUMN b bigint")
            proxy.before = lambda: node.call("POST", f"/v1/tables/{table}/columns", '{"name": "c", "type": "long"}')
            engine.run(f"ALTER TABLE {engine.name(table)} RENAME COLUMN v TO w")
            proxy.before = lambda: node.call("DELETE", f"/v1/tables/{table}/columns/c")
        engine.run(f"ALTER TABLE {engine.name(table)} ADD COLUMN b bigint")
        engine.run(f"INSERT INTO {engine.name(table)} (n, b) VALUES (10, 7)")
    assert json.loads(node.call("GET", f"/v1/tables/{table}/rows?where=n.eq.10&columns=a,b")) == {"a": None, "b": 7}


@pytest.mark.parametrize("kind", writers.ALL)
@pytest.mark.parametrize("deletes", [False, True], ids=["insert", "delete"])
def test_a_commit_follows_a_rename_once(site: local.Cluster, kind: Any, deletes: bool) -> None:
    table, node = new_table(site)
    with Proxy(site.urls[0], lambda: rename(node, table)) as proxy:
        engine = kind(site, proxy.url)
        engine.delete(table, "n = 0") if deletes else engine.insert(table, [(10, 0, 10)])
    path, body, headers = proxy.commits[0]
    local.Node(site.urls[2], headers["Authorization"].split()[1]).call("POST", path, body)
    assert rows_in(node, f"{table}_new") == (TEN[1:] if deletes else [*TEN, (10, 0, 10)])


def test_a_commit_follows_no_rename_beyond_its_tokens_tables(site: local.Cluster) -> None:
    table, node = new_table(site)
    token = json.loads(node.call("POST", "/v1/tokens", json.dumps({"name": table, "right": "admin", "tables": [table]})))["token"]
    loaded = RestCatalog("limited", uri=f"{site.urls[0]}/iceberg/rw", token=token).load_table(f"default.{table}")
    renamed = rename(node, table)
    with pytest.raises((NoSuchTableError, RESTError), match="does not exist"):
        loaded.append(arrow([(10, 0, 10)]))
    assert rows_in(node, renamed) == TEN


@pytest.mark.parametrize("dropped", [False, True], ids=["replaced", "dropped"])
def test_a_commit_that_was_refused_does_not_follow_later(site: local.Cluster, dropped: bool) -> None:
    table, node = new_table(site)

    def interfere() -> None:
        renamed = rename(node, table)
        node.call("DELETE", f"/v1/tables/{renamed}") if dropped else node.create(table, writers.COLUMNS)

    with Proxy(site.urls[0], interfere) as proxy, pytest.raises(Exception, match=r"does not exist|replaced"):
        writers.DuckDB(site, proxy.url).insert(table, [(10, 0, 10)])
    if not dropped:
        node.call("DELETE", f"/v1/tables/{table}")
    path, body, headers = proxy.commits[0]
    with pytest.raises(Exception, match=r": 40[049] "):
        local.Node(site.urls[2], headers["Authorization"].split()[1]).call("POST", path, body)
    assert dropped or rows_in(node, f"{table}_new") == TEN


@pytest.mark.parametrize("kind, one, other", [
    *((kind, lambda e, t: e.delete(t, "n = 1"), lambda e, t: e.delete(t, "v = 5")) for kind in writers.ALL),
    (writers.PyIceberg, lambda e, t: e.delete(t, "v = 5"), lambda e, t: e.delete(t, "v = 5 OR n = 3")),
    (writers.PyIceberg, lambda e, t: e.load(t).upsert(arrow([(4, 9, 0)]), ["lane"]), lambda e, t: e.load(t).overwrite(arrow([(4, 9, 0)]), "lane = 9")),
], ids=[*(f"{kind.__name__}'s condition" for kind in writers.ALL), "OR", "upsert"])
def test_statements_that_must_end_differently_make_the_same_commit(site: local.Cluster, kind: Any, one: Any, other: Any) -> None:
    """That is why some known issues stay: see journal/r6-engines-still-open.md. Once a pair differs, its issue can be fixed."""
    tables = [new_table(site, [(1, 9, 5), (2, 0, 6), (3, 0, None)], properties=writers.updatable_by(kind)) for _ in range(2)]
    with Proxy(site.urls[0]) as proxy:
        engine = kind(site, proxy.url)
        one(engine, tables[0][0])
        other(engine, tables[1][0])
    first, second = (re.sub(rb's3://[^"]*|[0-9a-f-]{32,}|\d+', b"", body) for _, body, _ in proxy.commits)
    assert first == second and len({str((writers.commits_in(node, table), rows_in(node, table))) for table, node in tables}) == 1
