"""A value is stored as it was given, or the write is refused."""

import datetime
import itertools
import uuid

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import turntable
from turntable import frames

DAY, TIME = datetime.date(2026, 3, 1), datetime.datetime(2026, 3, 2, 8, 15)


@pytest.mark.parametrize("values", [[DAY, TIME], [TIME, 46083.5], [DAY, 46083], [1.5, True]])
def test_a_column_of_mixed_objects_is_refused(values):
    with pytest.raises(ValueError, match="column 'v' mixes"):
        frames.as_table(pd.DataFrame({"v": pd.Series(values, dtype=object)}))


def test_objects_of_one_kind_are_taken():
    assert frames.as_table(pd.DataFrame({"v": pd.Series([1, np.float64(2.5), None], dtype=object)}))["v"].to_pylist() == [1, 2.5, None]


def test_polars_objects_are_refused():
    with pytest.raises(ValueError, match="column 'v' holds Python objects"):
        frames.as_table(pl.DataFrame({"v": [uuid.uuid4()]}))


def test_bytes_do_not_become_base64_in_a_string(db):
    db.create_table("not_base64", {"s": "string"})
    for rows, divert in ([{"s": b"York"}], False), (pd.DataFrame({"s": [b"York"]}), True):
        with pytest.raises(ValueError, match="column 's' is a string"):
            db.append("not_base64", rows, divert=divert)


def test_a_writer_refuses_bytes_of_any_kind_in_any_row(db):
    db.create_table("late_bytes", {"s": "string"})
    for value in b"York", bytearray(b"York"), memoryview(b"York"), np.bytes_(b"York"):
        with db.writer() as writer, pytest.raises(ValueError, match="column 's' is a string"):
            writer.append("late_bytes", [{"s": DAY}, {"s": value}, {"s": DAY}])


def test_a_uuid_is_spelt_out_in_a_string(db):
    db.create_table("spelt", {"s": "string"})
    db.append("spelt", pa.table({"s": pa.array([b"0" * 16], pa.uuid())}))
    assert db.read("spelt")["s"].to_pylist() == [str(uuid.UUID(bytes=b"0" * 16))]


def test_a_whole_float32_keeps_its_digits(db):
    db.create_table("whole", {"n": "long"})
    db.append("whole", [{"n": np.float32(1073741952)}])
    assert db.read("whole")["n"].to_pylist() == [1073741952]


@pytest.mark.parametrize("count", [2, frames.PIECE_ROWS + 1, frames.PIECE_ROWS + 2])
def test_last_sequence_counts_a_frame_in_pieces_once_it_is_whole(db, count, monkeypatch):
    monkeypatch.setattr(frames, "MAX_ROWS", 1)
    name, rows = f"counted_{count}", pa.table({"n": range(count)})
    db.create_table(name, {"n": "int"})
    with pytest.raises(turntable.PartlyWritten):
        db.append(name, pa.table({"n": [*range(count - 1), 2**40]}), producer="p", sequence=7, in_pieces=True)
    assert db.last_sequence(name, "p") == 0
    assert [db.append(name, rows, producer="p", sequence=7, in_pieces=True).duplicate for _ in range(2)] == [False, True]
    assert db.last_sequence(name, "p") == 7
    assert db.read(name)["n"].to_pylist() == list(range(count))


@pytest.mark.parametrize("count", [frames.PIECE_ROWS + 1, frames.PIECE_ROWS + 2])
def test_a_frame_that_the_last_release_sent_in_pieces_is_refused(db, count):
    name, rows = f"earlier_{count}", pa.table({"n": range(count)})
    db.create_table(name, rows)
    for sequence, span in enumerate(itertools.pairwise(frames.cuts(rows)), 1):
        db._write(name, turntable.client.ARROW, frames.piece(rows, *span), {"series": "frame-47a6e268b21d4e9f24912b41bec7cc9f", "sequence": sequence})
    with pytest.raises(turntable.Refused, match="earlier release"):
        db.append(name, rows, producer="p", sequence=7, in_pieces=True)
    assert db.describe(name)["rows"] == count


def test_unused_categories_do_not_send_a_frame_in_pieces():
    rows = pa.table({"s": pa.array([f"{n:01000}" for n in range(20_000)]).dictionary_encode()})
    assert frames.as_one_body(rows[:10])


def test_a_frame_that_is_partly_written_cannot_go_on_with_divert(db):
    with pytest.raises(ValueError, match="repeat the pieces"):
        db.append("any", pa.table({"n": [1]}), key="k", in_pieces=True, divert=True)


def test_a_name_lands_in_one_form_only(db, monkeypatch):
    monkeypatch.setattr(frames, "MAX_ROWS", 2)
    monkeypatch.setattr(frames, "PIECE_ROWS", 1)
    db.create_table("forms", {"n": "int"})
    small, large = pa.table({"n": [1, 2]}), pa.table({"n": [1, 2, 3]})
    for name in {"key": "whole"}, {"producer": "whole", "sequence": 1}:
        assert [db.append("forms", small, **name, in_pieces=second).duplicate for second in (False, True)] == [False, True]
        with pytest.raises(turntable.Refused):
            db.append("forms", large, **name)
    for name in {"key": "cut"}, {"producer": "cut", "sequence": 1}:
        with pytest.raises(turntable.PartlyWritten):
            db.append("forms", pa.table({"n": [1, 2**40, 3]}), **name)
        with pytest.raises(ValueError, match="repeat the pieces"):
            db.append("forms", small, **name, divert=True)
        assert [db.append("forms", small, **name).duplicate for _ in range(2)] == [False, True]
    with pytest.raises(turntable.PartlyWritten):
        db.append("forms", large, producer="cut", sequence=1)
    assert db.last_sequence("forms", "cut") == 1
    assert db.read("forms")["n"].to_pylist() == [1, 2] * 4


def test_a_frame_whose_first_pieces_have_landed_is_never_called_unwritten(db, monkeypatch):
    monkeypatch.setattr(frames, "MAX_ROWS", 1)
    monkeypatch.setattr(frames, "PIECE_ROWS", 1)
    db.create_table("cut_off", {"n": "int"})
    rows, request, methods = pa.table({"n": [1, 2]}), db._nodes.request, []

    def until_a_piece_has_landed(method, *rest):
        if "POST" in methods:
            raise turntable.Unavailable("no node answers")
        methods.append(method)
        return request(method, *rest)

    with monkeypatch.context() as patch, pytest.raises(turntable.OutcomeUnknown) as failure:
        patch.setattr(db._nodes, "request", until_a_piece_has_landed)
        db.append("cut_off", rows, producer="p", sequence=1)
    db.append("cut_off", rows, **failure.value.name)
    assert (db.read("cut_off")["n"].to_pylist(), db.last_sequence("cut_off", "p")) == ([1, 2], 1)


@pytest.mark.parametrize("dtype", [None, "category"])
def test_periods_do_not_become_counts(dtype):
    with pytest.raises(ValueError, match="column 'v' holds periods"):
        frames.as_table(pd.DataFrame({"v": pd.Series([pd.Period("2026-01")], dtype=dtype)}))


@pytest.mark.parametrize("fraction", [np.float16(1.5), np.longdouble(1.5)])
def test_a_fraction_beside_an_integer_is_not_cut_off(fraction):
    with pytest.raises(ValueError, match="column 'v' would lose its fractions"):
        frames.as_table(pd.DataFrame({"v": pd.Series([1, fraction], dtype=object)}))


def test_categories_do_not_hide_a_zone(db):
    db.create_table("unzoned", {"v": "timestamp"})
    east = TIME.replace(tzinfo=datetime.timezone(datetime.timedelta(hours=9)))
    for first, refusal in (TIME, ValueError), (TIME.replace(day=1, tzinfo=datetime.timezone.utc), turntable.Refused):
        with pytest.raises(refusal, match="a zone|tz="):
            db.append("unzoned", pd.DataFrame({"v": pd.Categorical.from_codes([0, 1], pd.Index([first, east], dtype=object))}))


def test_an_index_is_not_left_out_of_its_column(db):
    db.create_table("totals", {"depot": "string", "n": "long"})
    rows = pd.DataFrame({"depot": ["York"], "n": [1]})
    with pytest.raises(ValueError, match="index 'depot' would be left out"):
        db.append("totals", rows.groupby("depot").sum())
    db.append("totals", rows.set_index("depot", drop=False))
    db.append("totals", rows.rename_axis("row"))
    assert db.read("totals")["depot"].to_pylist() == ["York"] * 2


def test_a_string_keeps_numpys_nanoseconds(db):
    db.create_table("nanos", {"s": "string"})
    db.append("nanos", [{"s": np.datetime64("2026-01-31T08:00:00.123456789")}])
    assert db.read("nanos")["s"].to_pylist() == ["2026-01-31T08:00:00.123456789"]
