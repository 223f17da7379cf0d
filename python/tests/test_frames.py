import concurrent.futures
import datetime
import decimal
import os
import signal
import time
import uuid

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import turntable

ROW = {
    "n": 1,
    "x": 0.5,
    "ok": True,
    "s": "more than twelve bytes",
    "b": b"\xff",
    "m": decimal.Decimal("4.50"),
    "day": datetime.date(2026, 1, 1),
    "local": datetime.datetime(2026, 1, 1, 10),
    "at": datetime.datetime(2026, 1, 1, 10, tzinfo=datetime.timezone.utc),
}
KINDS = {
    "pandas": lambda table: table.to_pandas(),
    "polars": pl.from_arrow,
    "arrow": lambda table: table,
}


def large(rows=200_000):
    """Returns about 30 MB, with rows of very different sizes."""
    return pa.table(
        {
            "n": range(rows),
            "s": [None if n % 7 == 0 else "x" * (5000 if n < 3000 else n % 150) for n in range(rows)],
            "depot": pa.array([f"depot-{n % 3}" if n % 5 else None for n in range(rows)]).dictionary_encode(),
        }
    )


@pytest.mark.parametrize("kind", KINDS)
def test_a_table_from_a_frame(db, kind):
    frame = KINDS[kind](pa.Table.from_pylist([ROW]))
    types = [column["type"] for column in db.create_table("from_" + kind, frame, required=["n"])["columns"]]
    assert types == "long double boolean string binary decimal(3,2) date timestamp timestamptz".split()
    db.append("from_" + kind, frame)
    assert db.read("from_" + kind).to_pylist() == [ROW]


def test_a_time_with_a_zone_does_not_become_another_without(db):
    db.create_table("walls", {"at": "timestamp"})
    times = pd.DataFrame({"at": [pd.Timestamp("2026-07-01 00:30", tz="Europe/Berlin")]})
    with pytest.raises(turntable.Refused, match="Europe/Berlin"):
        db.append("walls", times)
    db.append("walls", times.assign(at=times["at"].dt.tz_localize(None)))
    assert str(db.read("walls")["at"][0]) == "2026-07-01 00:30:00"


def test_times_of_several_zones_in_one_column(db):
    def frame(column, *zones):
        return pd.DataFrame({column: pd.Series([pd.Timestamp("2026-07-01 00:30", tz=zone) for zone in zones], dtype=object)})

    db.create_table("zones", {"wall": "timestamp", "at": "timestamptz"})
    for mixed in frame("wall", None, "Europe/Berlin"), frame("at", "Europe/Berlin", None):
        with pytest.raises(ValueError, match="times without one"):
            db.append("zones", mixed)
    with pytest.raises(turntable.Refused, match="Europe/Berlin"):
        db.append("zones", frame("wall", "UTC", "Europe/Berlin"))
    db.append("zones", frame("at", "UTC", "Europe/Berlin"))
    assert [time.hour for time in db.read("zones")["at"].to_pylist()] == [0, 22]


def test_types_that_need_more_than_a_lookup(db):
    ids = pa.table({"id": pa.array([uuid.uuid4().bytes], pa.uuid())})
    assert db.create_table("ids", ids.schema)["columns"][0]["type"] == "uuid"
    categories = pl.DataFrame({"c": ["a", None]}, schema={"c": pl.Categorical})
    db.create_table("categories", categories)
    db.append("categories", categories)
    assert db.read("categories").to_pydict() == {"c": ["a", None]}
    for values in [None], [[None]]:
        with pytest.raises(ValueError, match="column 'v'"):
            db.create_table("never", pd.DataFrame({"v": values}))
    with pytest.raises(turntable.Refused, match="at least one row"):
        db.append("categories", categories[:0])


@pytest.mark.parametrize("kind", KINDS)
def test_a_large_frame_lands_once_and_in_order(db, kind):
    name, rows = "large_" + kind, large()
    db.create_table(name, KINDS[kind](rows))
    first, again = (db.append(name, KINDS[kind](rows), key="k") for _ in range(2))
    assert (first.rows, first.duplicate, again.duplicate, again.version) == (len(rows), False, True, first.version)
    assert db.read(name).to_pydict() == rows.to_pydict()


def test_a_repeat_need_not_lie_in_memory_as_the_first_did(db):
    db.create_table("chunks", large(10))
    for sequence, rows in enumerate([large(10), large()], 1):
        db.append("chunks", rows, producer="p", sequence=sequence)
        chunked = pa.concat_tables([rows.slice(0, 3), rows.slice(3)])
        assert db.append("chunks", chunked, producer="p", sequence=sequence).duplicate


@pytest.mark.parametrize("kept", [200_000, 10_000])  # the second would now fit in one write
def test_a_corrected_frame_carries_on(db, kept):
    name, good = f"corrected_{kept}", large()
    db.create_table(name, {"n": "int", "s": "string", "depot": "string"})
    bad = good.set_column(0, "n", pa.array([2**40 if n == 2500 else n for n in range(len(good))]))
    with pytest.raises(turntable.PartlyWritten) as stopped:
        db.append(name, bad)
    assert 0 < stopped.value.rows == db.describe(name)["rows"] <= 2500
    assert f"row {2501 - stopped.value.rows}: " in str(stopped.value)
    assert not db.append(name, good[:kept], **stopped.value.name).duplicate
    assert db.read(name).to_pydict() == good[:kept].to_pydict()


def test_an_outage_between_pieces_is_not_taken_for_nothing_written(db, monkeypatch):
    rows = large()
    db.create_table("outage", rows)
    write = db._write

    def until_the_third(table, content_type, body, name):
        if name["sequence"] == 3:
            raise turntable.Unavailable("no node answers")
        return write(table, content_type, body, name)

    with monkeypatch.context() as patch, pytest.raises(turntable.OutcomeUnknown) as stopped:
        patch.setattr(db, "_write", until_the_third)
        db.append("outage", rows)
    db.append("outage", rows, **stopped.value.name)
    assert db.read("outage").to_pydict() == rows.to_pydict()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_large_frame_lands_once_when_a_node_is_lost(own_cluster, fault):
    nodes = [p for p in own_cluster["processes"] if p["role"] == "node"]
    db = turntable.Client([node["url"] for node in nodes], own_cluster["token"], try_timeout=2)
    rows = pa.table({"n": range(3_000_000)})
    db.create_table("scans", rows)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        receipt = pool.submit(db.append, "scans", rows)
        while not receipt.done() and db.describe("scans")["rows"] == 0:
            time.sleep(0.01)
        os.kill(nodes[0]["pid"], fault)
        assert not receipt.done(), "the fault came too late to show anything"
    if fault == signal.SIGSTOP:
        os.kill(nodes[0]["pid"], signal.SIGCONT)
    assert receipt.result().rows == len(rows)
    assert db.read("scans")["n"].equals(rows["n"])
