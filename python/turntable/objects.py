"""Checks that a pandas column of Python objects reaches a node as it is, at every depth.

Arrow gives all the values at one place in a column one type. So a time beside a date loses its hours, and each dict gains the others' keys.
"""

import datetime
import decimal
import sys
from collections.abc import Iterable, Mapping
from typing import Any

import pyarrow as pa

from . import nested

Path = tuple[str, ...]


class Objects:
    """Raises ValueError if the column has values at one place that can't share a type."""

    def __init__(self, name: str, values: Iterable[Any]) -> None:
        self._name = name
        self._places: dict[Path, tuple[set[str], list[Any]]] = {}  # the kinds and the values, without nulls
        self._mixes_types = False
        self._add((name,), values)

    def _add(self, path: Path, given: Iterable[Any]) -> None:
        values = sys.modules["pandas"].Series(given, dtype=object).dropna().tolist()
        types = set(map(type, values))
        kinds = set(map(_kind_of, types))
        if len(kinds) > 1 and kinds not in ({"int", "float"}, {"int", "Decimal"}):
            raise ValueError(f"column {'.'.join(path)!r} mixes values of the kinds {', '.join(sorted(kinds))}: convert them to one first")
        if kinds == {"datetime"} and len({_offset(time) is None for time in values}) > 1:
            raise ValueError(f"column {'.'.join(path)!r} has times with a zone and times without one")
        self._places[path] = kinds, values
        self._mixes_types = self._mixes_types or len(types) > 1
        inner: dict[Any, list[Any]] = {}
        if kinds == {"list"}:
            if any(map(sys.modules["numpy"].ma.is_masked, values)):
                raise ValueError(f"column {'.'.join(path)!r} would get the values under an array's mask: convert it with tolist() first")
            inner["element"] = [item for value in values for item in _samples(value)]
        elif kinds == {"dict"}:
            for value in values:
                for key, item in value.items():
                    inner.setdefault(key, []).append(item)
        for key, items in inner.items():
            if not isinstance(key, str):
                raise ValueError(f"column {'.'.join(path)!r} has the key {key!r}: convert it to a string first")  # noqa: TRY004 - as for every change on the way
            self._add((*path, key), items)

    def check_for(self, column_type: str) -> None:
        """Refuses what only a struct, or a column of numbers, would take unchanged. column_type is "" if it is not known."""
        for path, (kinds, values) in self._places.items():
            target = nested.type_at(column_type, path[1:])
            if kinds == {"dict"} and not target.startswith("struct") and len(set(map(tuple, values))) > 1:
                raise ValueError(f"the dicts in column {'.'.join(path)!r} would get each other's keys, in one order: give the rows as dicts")
            if kinds == {"str"} and target == "json" and nested.type_at(column_type, path[1:-1]) != "json":
                raise ValueError(f"the strings in column {'.'.join(path)!r} would be read as JSON text: "
                                 "give the rows as dicts, or as a pyarrow.Table if that is meant")
            if kinds == {"bytes"} and target == "json" and len(path) > 1:
                raise ValueError(f"the bytes in column {'.'.join(path)!r} would become text in base64: decode them first")
            keeps_spelling = target in ("json", "") and kinds <= {"int", "float", "Decimal"}
            if keeps_spelling and len({v.as_tuple().exponent if isinstance(v, decimal.Decimal) else _kind_of(type(v)) for v in values}) > 1:
                raise ValueError(f"the numbers in column {'.'.join(path)!r} would get each other's digits: give the rows as dicts")

    def checked(self, values: Iterable[Any], column: pa.ChunkedArray) -> pa.ChunkedArray:
        """Compares the column that Arrow has made with its values, and returns it with no zone hidden."""
        if self._mixes_types and not all(map(_same_numbers, values, column.to_pylist())):
            raise ValueError(f"column {self._name!r} would lose its fractions or digits: convert it to one type first")
        kind = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
        zoned = self._zoned((self._name,), kind)
        return column if zoned == kind else column.cast(kind).cast(zoned)

    def _zoned(self, path: Path, t: pa.DataType) -> pa.DataType:
        """Arrow gives times the zone of the first. If that is UTC, a column without zones would take the others too, and move them."""
        if pa.types.is_struct(t):
            return pa.struct([field.with_type(self._zoned((*path, field.name), field.type)) for field in t])
        if pa.types.is_list(t):
            return pa.list_(self._zoned((*path, "element"), t.value_type))
        if pa.types.is_timestamp(t) and len(by_offset := {_offset(time): time for time in self._places[path][1]}) > 1:
            return pa.timestamp(t.unit, pa.scalar(next(time for offset, time in by_offset.items() if offset)).type.tz)
        return t


def are_nested(values: Any) -> bool:
    """Returns whether a Series holds dicts or lists, and besides only nulls."""
    kinds = set(map(_kind_of, set(map(type, values.dropna()))))
    return bool(kinds) and kinds <= {"dict", "list"}


def _kind_of(t: type) -> str:
    numpy = sys.modules["numpy"]  # pandas has imported it
    kinds: dict[str, Any] = {
        "bool": (bool, numpy.bool_),
        "timedelta": (datetime.timedelta, numpy.timedelta64),
        "int": (int, numpy.integer),
        "float": (float, numpy.floating),
        "datetime": (datetime.datetime, numpy.datetime64),
        "str": str,
        "bytes": (bytes, bytearray, memoryview),
        "dict": Mapping,
        "list": Iterable,
    }
    return next((kind for kind, types in kinds.items() if issubclass(t, types)), t.__name__)


def _samples(items: Any) -> Iterable[Any]:
    """One number stands for all those of an array, which have one type."""
    has_numbers = isinstance(items, sys.modules["numpy"].ndarray) and items.dtype.kind in "biuf" and items.size
    return [items.dtype.type(0)] if has_numbers else items


def _offset(time: object) -> datetime.timedelta | None:
    return time.utcoffset() if isinstance(time, datetime.datetime) else None  # NumPy's have no zone


def _same_numbers(given: Any, made: Any) -> bool:
    if isinstance(made, dict):
        return all(_same_numbers(item, made[key]) for key, item in given.items())
    if isinstance(made, list):
        return all(map(_same_numbers, given, made))
    if isinstance(made, (int, float)):  # NumPy would compare them in the narrower type.
        return bool(made == (given.item() if hasattr(given, "item") else given) or sys.modules["pandas"].isna(given))
    return True
