"""Structs, lists and maps, and times as numbers."""

import datetime
import pathlib
import subprocess

import pandas
import polars
import pyarrow as pa
import pytest
import turntable
from conftest import BINARY
from pyarrow import parquet
from turntable.objects import Objects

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


def test_load_makes_a_table_of_nested_parquet(db: turntable.Client, directory: pathlib.Path, tmp_path: pathlib.Path) -> None:
    def load(name: str, table: str = "loaded") -> str:
        done = subprocess.run([BINARY, "load", "--dir", directory, "--table", table, tmp_path / name], capture_output=True, text=True, check=False)
        return done.stderr if done.returncode else "loaded"

    parquet.write_table(pa.Table.from_pylist(ROWS), tmp_path / "a.parquet")
    assert [load("a.parquet"), load("a.parquet")] == ["loaded"] * 2
    assert db.read("loaded").to_pylist() == ROWS
    for words, tags in {"is binary": [b"bytes"], "durations": [datetime.timedelta(1)]}.items():
        polars.DataFrame({"tags": [tags]}).write_parquet(tmp_path / "b.parquet")
        assert words in load("b.parquet")
    parquet.write_table(pa.table({"rates": [[{"fuel": 0.5}]]}), tmp_path / "c.parquet")
    (tmp_path / "d.ndjson").write_text('{"rates": [{"fuel": 9007199254740993}]}\n')
    assert load("c.parquet", "rounded") == "loaded"
    assert '"rates.element.fuel" is a double' in load("d.ndjson", "rounded")


def test_bytes_within_json_are_refused():
    column = Objects("note", [{"seal": b"\xca\xfe"}])
    column.check_for("struct<seal:binary>")
    for kind in "json", "struct<seal:json>":
        with pytest.raises(ValueError, match="base64"):
            column.check_for(kind)
