"""A repeat is known by its bytes, so the quick encoder must spell rows as the json module does."""

import collections
import datetime
import decimal
import json
import uuid

import pytest
from turntable.encode import _plain, as_ndjson, as_plain_line

PLAIN = [
    {},
    {"a": 1 << 70, "b": 0.1, "c": float("nan"), "d": None, "e": True, "f": '{"é\n\ud800📦', 7: "a number is a fit key"},
    {"at": datetime.datetime(2026, 5, 1, tzinfo=datetime.timezone.utc), "on": datetime.date(2026, 5, 1), "price": decimal.Decimal("1E+3"), "id": uuid.UUID(int=5)},
    {"items": [{"sku": "a"}, {"sku": ("b",)}]},
]
RESPELT = [{"a": b"\xff"}, {"a": [{"b": bytearray(1)}]}, {None: 1}, {True: 1}, {1.5: 1}, {"a": {False: 1}}, {"a": [{"b": {2.5e20: 1}}]}]


def spelt(rows):
    return "".join(json.dumps(row, ensure_ascii=False, default=_plain) + "\n" for row in rows).encode("utf-8", "backslashreplace")


def test_rows_are_spelt_as_the_json_module_spells_them():
    assert as_ndjson([*PLAIN, collections.OrderedDict(a=1)]) == (spelt([*PLAIN, {"a": 1}]), False)
    assert [as_plain_line(row) for row in PLAIN] == [spelt([row]) for row in PLAIN]
    for row in RESPELT:
        for rows in [row], [{1: 1}, row], [*PLAIN, row]:
            assert as_ndjson(rows) == (spelt(rows), True)
        assert as_plain_line(row) is None


def test_a_row_that_contains_itself_is_refused():
    row = {}
    row["self"] = row
    with pytest.raises(ValueError, match="contains itself"):
        as_ndjson([row])
