"""Three engines insert, update, delete and merge at their default isolation, beside a depot, while replies are lost and their node is killed in a commit.

Unlike in test_serial.py, a statement need leave no trace. So each change of the table must be explained by one statement that was under way."""

import concurrent.futures
import dataclasses
import itertools
import json
import math
import os
import pathlib
import random
import signal
import threading
from collections.abc import Callable, Iterator
from typing import Any

import local
import pytest
import writers
from proxy import Proxy
from test_serial import LANES, REFUSALS, Rows, states_of
from test_statements import cluster_with, new_table
from test_transactions import keyed_table

pytestmark = [pytest.mark.xdist_group("serial"), pytest.mark.filterwarnings("ignore:Merge on read", "ignore:Delete operation did not match")]
FIRST, INSERTED, STEPS = 12, 1000, 6  # The depot's rows lie between the first two.


@pytest.fixture
def site(tmp_path: pathlib.Path) -> Iterator[local.Cluster]:
    yield from cluster_with(tmp_path, "30s")


@dataclasses.dataclass(eq=False)
class Statement:
    text: str
    meaning: Callable[[Rows], Rows]
    # The table's versions before it was sent, and after it was acknowledged.
    began: int = 0
    ended: float = math.inf
    error: str = ""


def choose(engine: Any, table: str, tag: int, dice: random.Random) -> tuple[Statement, Callable[[], Any]]:
    """At DuckDB's snapshot isolation, only statements that name their rows have a serial order."""
    (a, b), new = dice.sample(range(FIRST), 2), (INSERTED + tag, dice.randrange(LANES), tag)

    def updated(rows: Rows) -> Rows:
        return [*((n, lane, tag if n == a else v) for n, lane, v in rows), new]

    def replace() -> None:
        with engine.load(table).transaction() as transaction:
            transaction.delete(f"n = {b}")
            transaction.append(engine.arrow([new]))

    if tag % 3 == 0:
        return Statement(f"insert {new}", lambda rows: [*rows, new]), lambda: engine.insert(table, [new])
    if isinstance(engine, writers.DuckDB):
        name = engine.name(table)
        sql = f"BEGIN; UPDATE {name} SET v = {tag} WHERE n = {a}; DELETE FROM {name} WHERE n = {b}; INSERT INTO {name} VALUES {new}; COMMIT"
        return Statement(sql, lambda rows: [row for row in updated(rows) if row[0] != b]), lambda: engine.db.cursor().execute(sql)
    if tag % 3 == 1:
        where = f"lane = {new[1]} AND n >= {FIRST}"
        return Statement(f"delete {where}", lambda rows: [row for row in rows if row[1] != new[1] or row[0] < FIRST]), lambda: engine.delete(table, where)
    if isinstance(engine, writers.PyIceberg):
        return Statement(f"replace {b} by {new}", lambda rows: [*(row for row in rows if row[0] != b), new]), replace
    sql = f"""MERGE INTO {engine.name(table)} t USING (SELECT * FROM VALUES {(a, 0, tag)}, {new} AS s(n, lane, v)) s ON t.n = s.n
              WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED AND s.n >= {INSERTED} THEN INSERT *"""
    return Statement(sql, updated), lambda: engine.run(sql)


def has_serial_order(left: frozenset[Statement], states: list[Rows], version: int = 2) -> bool:
    """Reports whether the statements explain the changes from a version on. states has each version's rows, from 0."""
    version = next((v for v in range(version, len(states)) if states[v] != states[v - 1]), 0)
    if not version:
        return all(s.error or any(sorted(s.meaning(rows)) == rows for v, rows in enumerate(states) if s.began <= v <= s.ended) for s in left)
    return any(
        s.began < version <= s.ended and not any(words in s.error for words in REFUSALS)
        and sorted(s.meaning(states[version - 1])) == states[version] and has_serial_order(left - {s}, states, version + 1)
        for s in left)


def test_the_checker_notices_a_statement_that_is_lost_doubled_late_or_wrongly_refused() -> None:
    one = [(1, 0, 0)]
    insert = Statement("insert", lambda rows: rows + one, 1, 3)
    assert has_serial_order(frozenset([insert]), [[], [], one, one])
    for states in [[], [], [], []], [[], [], one, one * 2], [[], [], [], [], one]:
        assert not has_serial_order(frozenset([insert]), states)
    assert not has_serial_order(frozenset([dataclasses.replace(insert, error=REFUSALS[0])]), [[], [], one])


@pytest.mark.parametrize("keyed", [False, True], ids=["plain", "keyed"])
def test_every_change_is_one_statements_though_a_node_is_killed(site: local.Cluster, tmp_path: pathlib.Path, keyed: bool) -> None:
    table, node = (keyed_table if keyed else new_table)(site, [(n, n % LANES, 0) for n in range(FIRST)])
    writers.choose(node, table, writers.OVERWRITABLE)
    victim = next(p["pid"] for p in json.loads((tmp_path / "cluster.json").read_text())["processes"] if p.get("url") == site.urls[0])
    statements, stop, kill = [], threading.Event(), threading.Timer(0.01, os.kill, (victim, signal.SIGKILL))

    def record(statement: Statement, run: Callable[[], Any]) -> Statement:
        def version() -> int:
            return int(json.loads(site.node(1).call("GET", f"/v1/tables/{table}"))["version"])
        statement.began = version()
        statements.append(statement)
        try:
            run()
        except Exception as error:  # noqa: BLE001 - an engine may fail in any way when its node dies
            statement.error = f"{type(error).__name__}: {error}"
        else:
            statement.ended = version()
        return statement

    def write(row: tuple[int, int, int]) -> None:
        record(Statement(f"write {row}", lambda rows: [*rows, row]), lambda: writers.append(site.node(2), table, [row]))

    def depot() -> None:
        dice = random.Random(0)
        for n in itertools.takewhile(lambda _: not stop.wait(dice.choice([0.05, 0.2, 1.5])), range(FIRST, 100)):
            write((n, dice.randrange(LANES), 0))

    def play(i: int, proxy: Proxy, engine: Any) -> None:
        dice = random.Random(i)
        for step in range(1, STEPS + 1):
            proxy.loses_reply = step == 2
            if isinstance(engine, writers.Spark) and step == 3:  # An insert always gets as far as its commit.
                proxy.before = kill.start
            record(*choose(engine, table, 30 * i + step, dice))
            if step == 3:
                proxy.target = site.urls[1 + i % 2]
            together.wait(300)

    together = threading.Barrier(len(writers.ALL))
    with Proxy(site.urls[0]) as first, Proxy(site.urls[0]) as second, Proxy(site.urls[0]) as third, concurrent.futures.ThreadPoolExecutor(4) as pool:
        proxies = first, second, third
        connected = [kind(site, proxy.url) for kind, proxy in zip(writers.ALL, proxies, strict=True)]
        writing = pool.submit(depot)
        try:
            list(pool.map(play, itertools.count(), proxies, connected))
        finally:
            stop.set()
        writing.result()
        kill.join()
        for (i, engine), step in itertools.product(enumerate(connected), (10, 11)):  # Alone, none may be refused.
            assert not record(*choose(engine, table, 30 * i + step, random.Random(step + i))).error
    states = [[], *states_of(node, table)]
    print(*((s.text, s.began, s.ended, s.error[:200]) for s in statements), *enumerate(states), sep="\n")
    assert has_serial_order(frozenset(statements), states)
