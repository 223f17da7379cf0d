"""Three engines run statements and transactions at once, beside a depot and a node that is paused. The table's versions must be a serial order of them."""

import concurrent.futures
import dataclasses
import itertools
import json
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
from test_statements import cluster_with, new_table
from test_transactions import keyed_table
from writers import OVERWRITABLE, SNAPSHOT, append

pytestmark = [pytest.mark.xdist_group("serial"), pytest.mark.filterwarnings("ignore:Merge on read", "ignore:Delete operation did not match")]
Rows = list[tuple[int, int, int]]
FIRST, LANES, STEPS = 9, 3, 8
REFUSALS = ("Nothing has been changed", "ValidationException")


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> pathlib.Path:
    return tmp_path_factory.mktemp("serial")


@pytest.fixture(scope="module")
def site(folder: pathlib.Path) -> Iterator[local.Cluster]:
    yield from cluster_with(folder, "30s")


@dataclasses.dataclass
class Statement:
    """Each leaves its tag in the column v of the rows that it writes."""

    tag: int
    meaning: Callable[[Rows], Rows]
    error: str = ""


def run(engine: Any, table: str, tag: int, dice: random.Random, serializable: bool) -> Statement:
    """Moves a lane's rows to the next. At DuckDB's snapshot isolation, only statements that name their rows have a serial order."""
    lane, (a, b) = dice.randrange(LANES), dice.sample(range(FIRST), 2)
    to = (lane + 1) % LANES
    statement = Statement(tag, lambda rows: [(row[0], to, tag) if row[1] == lane else row for row in rows])
    try:
        if isinstance(engine, writers.PyIceberg):
            loaded = engine.load(table)
            if moved := [(n, to, tag) for n, _, _ in engine.scan(loaded, f"lane = {lane}")]:
                with loaded.transaction() as transaction:
                    transaction.overwrite(engine.arrow(moved[:1]), f"lane = {lane}")
                    transaction.append(engine.arrow(moved[1:]))
        elif isinstance(engine, writers.DuckDB) and (not serializable or dice.random() < 0.5):
            statement.meaning = lambda rows: [(row[0], to, tag) if row[0] in (a, b) else row for row in rows]
            engine.db.cursor().execute("BEGIN; {0} {1}; {0} {2}; COMMIT".format(f"UPDATE {engine.name(table)} SET lane = {to}, v = {tag} WHERE n =", a, b))
        else:
            engine.run(f"UPDATE {engine.name(table)} SET lane = {to}, v = {tag} WHERE lane = {lane}")
    except Exception as error:  # noqa: BLE001 - an engine may fail in any way while a node is paused
        statement.error = f"{type(error).__name__}: {error}"
    return statement


def states_of(node: local.Node, table: str) -> list[Rows]:
    versions = [json.loads(line)["version"] for line in node.call("GET", f"/v1/tables/{table}/versions").splitlines()]
    reads = (node.call("GET", f"/v1/tables/{table}/rows?version={version}") for version in versions)
    return [sorted((r["n"], r["lane"], r["v"]) for r in map(json.loads, read.splitlines())) for read in reads]


def check(statements: list[Statement], states: list[Rows]) -> int:
    """Returns how many have landed."""
    landed = 0
    for s in statements:
        at = next((i for i, rows in enumerate(states) if any(row[2] == s.tag for row in rows)), None)
        if at is None:
            assert s.error or any(rows and s.meaning(rows) == rows for rows in states), f"{s} was acknowledged, and is in no version"
            continue
        assert not any(words in s.error for words in REFUSALS), f"{s} was refused, and has landed"
        assert states[at] == sorted(s.meaning(states[at - 1])), f"{s} has not read the version before its own"
        landed += 1
    return landed


@pytest.mark.parametrize("serializable", [False, True], ids=["by default", "serializable"])
@pytest.mark.parametrize("keyed", [False, True], ids=["plain", "keyed"])
def test_statements_at_once_have_a_serial_order(site: local.Cluster, folder: pathlib.Path, keyed: bool, serializable: bool) -> None:
    table, node = (keyed_table if keyed else new_table)(site, [(n, n % LANES, 0) for n in range(FIRST)])
    writers.choose(node, table, OVERWRITABLE | dict.fromkeys(SNAPSHOT if serializable else (), "serializable"))
    connected = [kind(site, site.urls[i]) for i, kind in enumerate(writers.ALL)]
    victim = next(p["pid"] for p in json.loads((folder / "cluster.json").read_text())["processes"] if p.get("url") == site.urls[0])
    tags, stop = itertools.count(1), threading.Event()

    def depot() -> int:
        dice, connection, n = random.Random(0), site.node(2), FIRST
        while not stop.wait(dice.choice([0.05, 0.2, 1.5])) and n < 200:
            append(connection, table, [(n, dice.randrange(LANES), 0)])
            n += 1
        return n

    def pause() -> None:
        while not stop.wait(3):
            os.kill(victim, signal.SIGSTOP)
            stop.wait(0.7)
            os.kill(victim, signal.SIGCONT)

    def play(i: int) -> list[Statement]:
        dice = random.Random(i)
        return [run(connected[i], table, next(tags), dice, serializable) for _ in range(STEPS)]

    statements = [run(engine, table, next(tags), random.Random(i), serializable) for i, engine in enumerate(connected)]
    assert not any(s.error for s in statements)
    with concurrent.futures.ThreadPoolExecutor(5) as pool:
        writing, pausing = pool.submit(depot), pool.submit(pause)
        try:
            statements += itertools.chain(*pool.map(play, range(len(connected))))
        finally:
            stop.set()
    pausing.result()
    states = states_of(node, table)
    print(f"{(landed := check(statements, states))} of {len(statements)} statements have landed")
    assert landed and [row[0] for row in states[-1]] == list(range(writing.result()))
