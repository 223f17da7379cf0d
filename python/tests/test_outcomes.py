"""What a call says of its rows is true, also for shared writers and for frames that are sent again."""

import concurrent.futures
import json
import pathlib
import uuid

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import turntable
from turntable import frames

GOOD, BAD = pa.table({"n": range(6)}), pa.table({"n": [0, 1, 2, 3, 2**40, 5]})


@pytest.fixture
def t(db: turntable.Client, monkeypatch: pytest.MonkeyPatch) -> str:
    monkeypatch.setattr(frames, "MAX_ROWS", 2)
    monkeypatch.setattr(frames, "PIECE_ROWS", 2)
    name = "t" + uuid.uuid4().hex
    db.create_table(name, {"n": "int"})
    return name


@pytest.fixture
def bound(db: turntable.Client, t: str, directory: pathlib.Path):
    urls = [p["url"] for p in json.loads((directory / "cluster.json").read_text())["processes"] if p["role"] == "node"]
    yield turntable.Client(urls, db.create_token(t, "append", producer="p"))
    db.revoke_token(t)


def test_another_threads_flush_hides_no_failure(db, t):
    writer = db.writer()
    writer.append(t, {"n": "bad"})
    with concurrent.futures.ThreadPoolExecutor(1) as flusher, concurrent.futures.ThreadPoolExecutor(1) as closer:
        assert isinstance(flusher.submit(writer.flush).exception(), turntable.Refused)
        with pytest.raises(turntable.Refused):
            writer.flush()
        assert isinstance(closer.submit(writer.close).exception(), turntable.Refused)
    writer.close()  # This thread has been told.


@pytest.mark.parametrize("bound_first", [False, True])
def test_any_token_finishes_a_producers_frame_without_the_error(db, bound, t, bound_first):
    first, second = (bound, db) if bound_first else (db, bound)
    with pytest.raises(turntable.PartlyWritten):
        first.append(t, BAD, producer="p", sequence=1)
    assert [client.append(t, GOOD, producer="p", sequence=1).duplicate for client in (second, first)] == [False, True]
    assert db.read(t).to_pydict() == GOOD.to_pydict()


def test_a_token_that_cannot_see_a_keyed_frames_pieces_is_refused(db, bound, t):
    with pytest.raises(turntable.PartlyWritten) as stopped:
        db.append(t, BAD)
    with pytest.raises(turntable.Refused, match="first 4 rows have landed"):
        bound.append(t, GOOD, **stopped.value.name)
    db.append(t, GOOD, **stopped.value.name)
    assert db.read(t).to_pydict() == GOOD.to_pydict()


@pytest.mark.parametrize("name", [{"producer": "other", "sequence": 1}, {"producer": "p"}, {"producer": "p", "sequence": 1.5}, {"key": "k", "producer": "p", "sequence": 1}])
def test_no_piece_lands_under_a_name_that_will_be_refused(db, bound, t, name):
    with pytest.raises((ValueError, turntable.Refused)):
        bound.append(t, GOOD, **name)
    assert db.describe(t)["rows"] == 0


def test_a_bound_token_cannot_use_another_producers_series(bound, t):
    with pytest.raises(turntable.Refused, match="only as the producer"):
        bound._write(t, turntable.client.NDJSON, b"{}\n", {"producer": "other", "series": "s", "sequence": 1})


def test_a_correction_may_change_a_type_but_no_landed_value(db, t):
    with pytest.raises(turntable.PartlyWritten) as stopped:
        db.append(t, BAD.cast(pa.schema({"n": pa.float64()})))
    name = json.loads(json.dumps(stopped.value.name))
    with pytest.raises(turntable.Refused, match="other rows have landed"):
        db.append(t, pa.table({"n": range(1, 7)}), **name)
    assert [db.append(t, GOOD, **name).duplicate for _ in range(2)] == [False, True]
    assert db.read(t).to_pydict() == GOOD.to_pydict()


def test_another_token_cannot_change_the_first_piece(db, bound, t):
    with pytest.raises(turntable.PartlyWritten):
        db.append(t, pa.table({"n": [0, 1, 2**40, 3, 4, 5]}), producer="p", sequence=1)
    with pytest.raises(turntable.Refused, match="other rows have landed"):
        bound.append(t, pa.table({"n": [9, 1, 2, 3, 4, 5]}), producer="p", sequence=1)
    bound.append(t, GOOD, producer="p", sequence=1)
    assert db.read(t).to_pydict() == GOOD.to_pydict()


@pytest.mark.parametrize("name", [{"key": "k"}, {"producer": "p", "sequence": 1}])
def test_a_frame_that_was_begun_with_structs_is_finished_with_documents(db, t, name):
    db.add_column(t, "v", "json")
    documents = [{"a": 1, "b": 2}] * 4 + [{"a": 1}, {"b": 2}]
    with pytest.raises(turntable.PartlyWritten):
        db.append(t, BAD.append_column("v", pa.array(documents)), **name)
    assert [db.append(t, GOOD.to_pandas().assign(v=documents), **name).duplicate for _ in range(2)] == [False, True]
    assert list(map(json.loads, db.read(t)["v"].to_pylist())) == documents


@pytest.mark.parametrize(("kind", "rows"), [("json", pd.DataFrame({"v": [{"a": 1}, {"b": 2}] * n})) for n in (1, 3)] + [("map<boolean,long>", [{"v": {True: 1}}])])
def test_rows_that_no_longer_fit_are_still_a_repeat(db, t, kind, rows):
    db.add_column(t, "v", kind)
    name = {"producer": "p", "sequence": 1, "generation": db.generation(t)}
    db.append(t, rows, **name)
    db.drop_column(t, "v")
    assert db.append(t, rows, **name).duplicate
    db.rename_table(t, t + "_old")
    assert db.append(t, rows, **name).duplicate
    db.create_table(t, {"v": "struct<a:long,b:long>"})
    assert db.append(t, rows, **name).duplicate
    assert db.describe(t)["rows"] == 0


def test_a_frames_gaps_are_null_within_json(db, t):
    db.add_column(t, "v", "json")
    db.append(t, pd.DataFrame({"v": [{"a": [float("nan"), pd.NA]}, np.array([1.5, np.nan], dtype="f4"), {7}]}))
    assert list(map(json.loads, db.read(t)["v"].to_pylist())) == [{"a": [None, None]}, [1.5, None], [7]]


def test_a_producers_frame_is_known_to_every_token_and_to_dicts_from_its_first_piece_on(db, t):
    own, rows = {"producer": "p", "sequence": 1}, pa.table({"n": range(frames.PIECE_ROWS + 5)})
    bound = turntable.Client(db._nodes._urls, db.create_token(t, "append", producer="p"))
    db._write(t, turntable.client.ARROW, frames.piece(rows, 0, frames.PIECE_ROWS), turntable.pieces.name_of(own, 1))
    for client in db, bound:
        with pytest.raises(turntable.Refused, match="give the frame"):
            client.append(t, rows.to_pylist(), **own)
    assert bound.append(t, rows, **own).rows == db.describe(t)["rows"] == rows.num_rows


def test_a_frames_first_piece_is_found_in_a_former_table(db, t):
    own, generation = {"producer": "p", "sequence": 1}, db.generation(t)
    db._write(t, turntable.client.ARROW, frames.piece(GOOD, 0, 2), turntable.pieces.name_of(own, 1))
    db.rename_table(t, t + "_old")
    db.create_table(t, {"n": "int"})
    with pytest.raises(turntable.PartlyWritten, match="in the former one"):
        db.append(t, GOOD, **own, in_pieces=True, generation=generation)
    assert db.describe(t)["rows"] == 0
