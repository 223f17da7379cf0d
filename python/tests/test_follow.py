import itertools
import os
import signal
from typing import Any

import pytest
import turntable


def test_a_follower_gets_old_rows_and_then_new_ones(db: turntable.Client) -> None:
    db.create_table("followed", {"n": "long", "s": "string"})
    first = db.append("followed", [{"n": 1}, {"n": -1}])
    db.append("followed", {"n": 2})
    generation = db.generation("followed")
    starts: list[dict[str, Any]] = [{}, {"after": first.version}, {"after": first.version, "generation": generation}]
    followers = [db.follow("followed", where=["n.gt.0"], columns=["n"], **start) for start in starts]
    assert [next(rows) for rows in followers] == [{"n": 1}, {"n": 2}, {"n": 2}]
    db.append("followed", [{"n": -3}, {"n": 3}])
    assert next(followers[0]) == {"n": 2}
    assert [next(rows) for rows in followers] == [{"n": 3}] * 3
    db.drop_column("followed", "s")
    with pytest.raises(turntable.Refused):
        next(followers[0])


def test_a_follower_misses_and_repeats_nothing_while_each_node_freezes_in_turn(own_cluster: dict[str, Any]) -> None:
    nodes = [p for p in own_cluster["processes"] if p["role"] == "node"]
    db = turntable.Client([node["url"] for node in nodes], own_cluster["token"], try_timeout=2)
    db.create_table("scans", {"n": "long"})
    db.append("scans", {"n": 0})
    rows, got, numbers = db.follow("scans"), [], itertools.count(1)
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            db.append("scans", [{"n": next(numbers)} for _ in range(3)])
            got += itertools.islice(rows, 3)  # which stops within a version
        finally:
            os.kill(node["pid"], signal.SIGCONT)
    db.append("scans", {"n": next(numbers)})
    assert [row["n"] for row in [*got, next(rows), next(rows)]] == list(range(next(numbers)))
