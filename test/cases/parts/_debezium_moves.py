"""Debezium's events for updates of primary keys, and for blocking snapshots. Those have the time of their reading, but the first snapshot's lsn."""
from typing import Any

from _outside_records import Topic
from harness import Cluster, expect

Event = dict[str, Any]
PLACEHOLDER = "__debezium_unavailable_value"


def _event(op: str, second: int, lsn: int, **rows: Event) -> Event:
    return {"before": None, "after": None, **rows, "source": {"ts_ms": 1799000000000 + 1000 * second, "lsn": lsn, "txId": second}, "op": op}


def snapshot(second: int, essays: dict[int, str]) -> list[Event]:
    return [_event("r", second, 1000, after={"id": key, "essay": essay}) for key, essay in essays.items()]


def insert(second: int, key: int, essay: str) -> Event:
    return _event("c", second, 1000 + second, after={"id": key, "essay": essay})


def move(second: int, old: int, new: int, essay: str) -> list[Event]:
    """Under REPLICA IDENTITY FULL. An essay of PLACEHOLDER gives the events without it."""
    return [_event("d", second, 1000 + second, before={"id": old, "essay": essay}), insert(second, new, essay)]


def essays_after(cluster: Cluster, log: list[Event], together: bool = False) -> dict[int, str]:
    """Sends the events to a new table, together or one by one. Each move is first offered with a placeholder, which must be refused."""
    topic = Topic(cluster, "id:long:required essay:string --key id", "--envelope debezium")
    producer = topic.producer()
    for before, event in zip([None, *log], log, strict=False):
        if before and before["op"] == "d":
            expect(topic.refusal(event | {"after": event["after"] | {"essay": PLACEHOLDER}}), "a placeholder was taken")
        assert together or not topic.send(event, by=producer)
    assert not together or not topic.send(*log, by=producer)
    assert not topic.rejects()
    return {row["id"]: row["essay"] for row in sorted(topic.rows(), key=lambda row: row["id"])}
