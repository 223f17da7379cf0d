"""Random nested values are stored as they were given, or refused."""

import collections
import datetime
import decimal
import json
import random

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from turntable import frames

UTC = datetime.datetime(2026, 1, 2, 3, 4, tzinfo=datetime.timezone.utc)
FAMILIES = [
    [1, 2**24 + 1, 2**53 + 1, 2.5, np.float16(1.5), np.float32(0.5), np.int64(2**40 + 1), np.uint8(7), decimal.Decimal("1.5")],
    [UTC, UTC.date(), UTC.replace(tzinfo=None), UTC.astimezone(datetime.timezone(datetime.timedelta(hours=1))), 7],
    ["a", b"a", np.str_("b")],
]
LISTS = [list, tuple, lambda items: np.fromiter(items, dtype=object)]


def frame(values):
    return pd.DataFrame({"v": pd.Series(values, dtype=object)})


def shaped(rng, shape, leaves):
    """Returns a value in containers of any class, and the same in plain ones."""
    if not shape:
        leaf = rng.choice(leaves)
        return leaf, leaf.item() if isinstance(leaf, np.generic) else leaf
    given, plain = zip(*(shaped(rng, shape[1:], leaves) for _ in range(2)))
    if shape[0] == "list":
        return rng.choice(LISTS)(given), list(plain)
    return rng.choice([dict, collections.OrderedDict])(zip("ab", given)), dict(zip("ab", plain))


def test_a_frames_objects_reach_arrow_unchanged():
    rng, taken = random.Random(1), 0
    for _ in range(1500):
        shape, leaves = rng.choices(["list", "dict"], k=rng.randrange(4)), [None, *rng.choices(rng.choice(FAMILIES), k=2)]
        given, plain = zip(*(shaped(rng, shape, leaves) for _ in range(3)))
        try:
            table = frames.as_table(frame(given))
        except (ValueError, pa.ArrowTypeError):
            continue
        taken += 1
        assert table["v"].to_pylist() == list(plain)
    assert taken > 600


def document(rng, depth):
    if not depth:
        return rng.choice([None, True, 1234567890, 2**70, 2.5, "é", decimal.Decimal("1.5"), decimal.Decimal("1.25"), UTC, np.float32(0.1)])
    inner = {key: document(rng, rng.randrange(depth)) for key in rng.sample("abcd", rng.randrange(4))}
    return rng.choice([inner, rng.choice(LISTS)(inner.values())])


def test_a_frames_documents_are_stored_as_the_same_dicts_are(db):
    rng = random.Random(2)
    documents = [None, *(document(rng, 4) for _ in range(500))]
    for name, rows in {"of_dicts": [{"v": v} for v in documents], "of_frame": frame(documents)}.items():
        db.create_table(name, {"v": "json"})
        db.append(name, rows)
    assert db.read("of_frame").to_pylist() == db.read("of_dicts").to_pylist()


@pytest.mark.parametrize("values", [[{"a": 1}, {"b": 1}], [{"a": 1, "b": 1}, {"b": 1, "a": 1}], [[1234567890], [2.5]], [[{"a": 1}, {}]]])
def test_rescued_documents_gain_nothing_from_each_other(db, values):
    db.create_table("rescued_documents", {"n": "long", "extra": "json"})
    db.set_rescue("rescued_documents", "extra")
    with pytest.raises(ValueError, match="each other's"):
        db.append("rescued_documents", frame(values))
    db.append("rescued_documents", frame([{"a": 1}, {"a": 2}]))
    assert json.loads(db.read("rescued_documents")["extra"][-1].as_py()) == {"v": {"a": 2}}


def test_what_json_would_turn_into_text_needs_a_column_of_its_type(db):
    db.create_table("respelt", {"j": "json", "m": "map<string,long>", "flags": "map<boolean,long>", "n": "long"})
    for row in {"j": {"a": [b"x"]}}, {"j": {None: 1}}, {"m": {True: 1}}, {"m": {1e22: 1}}:
        with pytest.raises(ValueError, match="first"):
            db.append("respelt", row)
    whole = np.longdouble(2**60) + 1
    db.append("respelt", {"m": {"null": 1, "1.5": 2}, "flags": {True: 1}, "n": whole})
    assert db.read("respelt").to_pylist() == [{"j": None, "m": [("null", 1), ("1.5", 2)], "flags": [(True, 1)], "n": int(whole)}]


def test_periods_in_an_arrow_table_do_not_become_counts():
    with pytest.raises(ValueError, match="holds periods"):
        frames.as_table(pa.Table.from_pandas(pd.DataFrame({"v": [pd.Period("2026-01")]})))
