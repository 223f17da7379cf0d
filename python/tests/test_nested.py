"""Structs, lists and maps, and times as numbers."""

import datetime

import pandas
import polars
import pyarrow as pa
import pytest
import turntable

TYPES = {"to": "struct<`post code`:string,floor:long>", "tags": "list<string>"}
ROWS = [{"to": {"post code": "10115", "floor": None}, "tags": ["a", None]}, {"to": None, "tags": []}, {"to": {"post code": None, "floor": 2}, "tags": None}]


def test_dicts_and_each_kind_of_frame_come_back_as_they_went(db: turntable.Client) -> None:
    arrow = pa.Table.from_pylist(ROWS)
    assert {column["name"]: column["type"] for column in db.create_table("nested", arrow)["columns"]} == TYPES
    for rows in ROWS, arrow, polars.DataFrame(arrow), pandas.DataFrame(ROWS):
        db.append("nested", rows)
    assert db.read("nested").to_pylist() == ROWS * 4
    assert db.read("nested", where=["to.floor.eq.2"], columns=["to.floor"]).to_pylist() == [{"to.floor": 2}] * 4


def test_a_map_survives_polars(db: turntable.Client) -> None:
    db.create_table("maps", {"rates": "map<string,double>"})
    db.append("maps", {"rates": {"b": 1.5, "a": None}})
    for rows in db.read("maps"), polars.DataFrame(db.read("maps")):
        db.append("maps", rows)
    assert db.read("maps")["rates"].to_pylist() == [[("b", 1.5), ("a", None)]] * 3


def test_a_frame_is_cut_by_what_its_lists_hold(db: turntable.Client) -> None:
    rows = pa.table({"pages": [[{"text": str(i) * 100_000}] * 3 for i in range(10, 50)]})
    db.create_table("long_lists", rows)
    db.append("long_lists", polars.DataFrame(rows))
    assert db.read("long_lists").to_pylist() == rows.to_pylist()


def test_what_would_be_changed_on_the_way_is_refused(db: turntable.Client) -> None:
    db.create_table("inner_bytes", {"v": "map<decimal(9,2),list<struct<`a:b`:string not null,blob:binary>>>"})
    db.append("inner_bytes", {"v": {"1.50": [{"a:b": "text", "blob": b"bytes"}]}})
    with pytest.raises(ValueError, match="was given bytes"):
        db.append("inner_bytes", {"v": {"1.50": [{"a:b": b"bytes"}]}})
    with pytest.raises(ValueError, match="mixes values"):
        db.append("inner_bytes", pandas.DataFrame({"v": [[datetime.date(2026, 1, 1), datetime.datetime.now(datetime.timezone.utc)]]}))


def test_a_number_is_a_time_only_with_a_unit(db: turntable.Client) -> None:
    db.create_table("units", {"day": "date", "later": "date"}, units={"day": "days"})
    db.add_column("units", "added", "date", unit="s")
    with pytest.raises(turntable.Refused, match="has a unit"):
        db.append("units", {"later": 86_400_000})
    db.set_unit("units", "later", "ms")
    db.append("units", pa.table({"day": [1], "later": [86_400_000], "added": [86_400.0]}))
    assert set(db.read("units").to_pylist()[0].values()) == {datetime.date(1970, 1, 2)}
    assert "unit" not in db.set_unit("units", "later", None)["columns"][1]
