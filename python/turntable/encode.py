"""Turns Python's values into a request's body."""

import base64
import datetime
import decimal
import json
import re
import sys
import uuid
from collections.abc import Callable, Iterable, Iterator
from typing import Any

NDJSON = "application/x-ndjson"
ARROW = "application/vnd.apache.arrow.stream"

# A key that JSON may have made of None, a boolean or a float.
_MADE_KEY = re.compile(rb'"(?:null|true|false|NaN|-?Infinity|-?\d+[.e][-+e\d]+)": ')


def as_ndjson(rows: list[Any]) -> tuple[bytes, bool]:
    """Returns a body for some dicts, and whether respelt may find anything in them. The same rows always give the same body."""
    rows = [row if type(row) is dict else dict(row.items()) for row in rows]
    try:
        try:
            body = b"".join([_line(row, _WITHOUT_BYTES) for row in rows])
        except _HasBytes:
            return b"".join([_line(row, _WITH_BYTES) for row in rows]), True
    except RecursionError:
        raise ValueError("a row contains itself, or is nested too deeply") from None
    return body, not _has_only_names(body, len(rows), set().union(*rows)) and bool(_MADE_KEY.search(body))


def as_plain_line(row: Any) -> bytes | None:
    """Is as_ndjson for one dict, but quicker. It returns None if that has more to do."""
    try:
        line = _line(row, _WITHOUT_BYTES) if type(row) is dict else None
    except (_HasBytes, RecursionError):
        return None
    return line if line and (_has_only_names(line, 1, row) or not _MADE_KEY.search(line)) else None


def _line(row: dict[Any, Any], encoder: Any) -> bytes:
    return _as_utf8("".join(encoder(row, 0)) + "\n")


def _has_only_names(body: bytes, rows: int, keys: Iterable[Any]) -> bool:
    """Returns whether the rows' own keys are strings, and there are no others. That spares most bodies a search."""
    try:
        "".join(keys)
    except TypeError:
        return False
    return body.count(b"{") == rows


class _HasBytes(Exception):
    pass


def _plain_but_bytes(v: Any) -> Any:
    if type(v) is datetime.datetime:  # the commonest, and no NaT
        return v.isoformat()
    if type(v) is decimal.Decimal:
        return format(v, "f")
    if isinstance(v, (bytes, bytearray, memoryview)):
        raise _HasBytes
    return _plain(v)


def _row_encoder(default: Callable[[Any], Any]) -> Any:
    """Returns what JSONEncoder makes anew for each call, which takes a third of a row's time. It keeps no state, so threads share it."""
    return json.encoder.c_make_encoder(None, default, json.encoder.encode_basestring, None, ": ", ", ", False, False, True)  # type: ignore[attr-defined]


def respelt(value: Any, path: tuple[str, ...] = ()) -> Iterator[tuple[tuple[str, ...], str]]:
    """Yields the path and the kind of all within value that JSON turns into text, so that only a column of its own type gets it back."""
    if isinstance(value, (bytes, bytearray, memoryview)):
        yield path, "bytes"
    elif isinstance(value, dict):
        for key, inner in value.items():
            if key is None or isinstance(key, (bool, float)):
                yield path, "None" if key is None else "boolean" if isinstance(key, bool) else "decimal"
            yield from respelt(inner, (*path, str.__str__(key) if isinstance(key, str) else str(key)))  # JSON has an enum's value
    elif isinstance(value, (list, tuple)):
        for inner in value:
            yield from respelt(inner, (*path, "element"))
    elif not isinstance(value, (str, int, float, type(None))):
        yield from respelt(_plain(value), path)


def imported(module: str, name: str) -> Any:
    """Returns a library's class or value, or (), of which nothing is an instance, until some thread has imported it."""
    return getattr(sys.modules.get(module), "__dict__", {}).get(name, ())


def as_json(value):
    return _as_utf8(_ENCODER.encode(value))


def _as_utf8(text: str) -> bytes:
    # Half a surrogate pair becomes JSON's escape for it, so that the node judges its row alone.
    return text.encode("utf-8", "backslashreplace")


def _plain(v):
    """Returns what stands for a value that JSON lacks. The encoder calls it again if need be."""
    if v is imported("pandas", "NA") or v is imported("pandas", "NaT"):
        return None
    if isinstance(v, (imported("numpy", "generic"), imported("numpy", "ndarray"))):
        return _from_numpy(v)
    if isinstance(v, datetime.date):
        return v.isoformat()
    if isinstance(v, datetime.timedelta):
        seconds, rest = divmod(v, datetime.timedelta(seconds=1))
        return f"{v // datetime.timedelta(microseconds=1)}us" if rest else f"{seconds}s"
    if isinstance(v, decimal.Decimal):
        return format(v, "f")
    if isinstance(v, uuid.UUID):
        return str(v)
    if isinstance(v, (bytes, bytearray, memoryview)):
        return base64.b64encode(v).decode()
    raise TypeError(f"no column can hold a {type(v).__name__}")


def _from_numpy(v):
    if v.ndim:
        return list(v)
    if v.dtype.kind == "f":
        if v.dtype.itemsize > 8 and sys.modules["numpy"].isfinite(v):
            return _from_longdouble(v)
        # A float32's 0.1 is 0.1, and not 0.10000000149011612. But its 1073741952 is not 1073742000.
        return float(v) if float(v).is_integer() else float(str(v))
    if v.dtype.kind in "Mm" and isinstance(v.item(), int):
        # NumPy gives a bare count for what Python's own types cannot hold, such as nanoseconds.
        rounded = v.astype(f"{v.dtype.kind}8[us]").item()
        if isinstance(rounded, int):
            raise ValueError(f"{v!r} is out of range")
        if v.dtype.kind == "M" and v != v.astype("M8[us]"):
            return str(v)  # A timestamp drops the nanoseconds, but a string or json keeps them.
        return rounded
    return v.item()


def _from_longdouble(v: Any) -> int | float:
    if v % 1 == 0 and abs(v) > 1 << 53:
        return int(v)
    if v != float(v) and decimal.Decimal(str(v)) != decimal.Decimal(repr(float(v))):
        raise ValueError(f"{v!r} has more digits than a double: round it first, or give a Decimal")
    return float(v)


_ENCODER = json.JSONEncoder(ensure_ascii=False, default=_plain)
_WITH_BYTES, _WITHOUT_BYTES = _row_encoder(_plain), _row_encoder(_plain_but_bytes)


def listed(rows: Any) -> list[Any]:
    """Takes a dict, or several. A generator may fill the same one anew for each row, so its rows are copied as they come."""
    if isinstance(rows, dict):
        return [rows]
    return list(rows if isinstance(rows, (list, tuple)) else map(_copied_row, rows))


def _copied_row(row: Any) -> Any:
    """Takes whatever as_ndjson does for a row, and leaves it to refuse the rest."""
    return {key: _copied(item) for key, item in row.items()} if hasattr(row, "items") else row


def _copied(value: Any) -> Any:
    if value is None or isinstance(value, (str, int, float)):
        return value
    if isinstance(value, dict):
        return _copied_row(value)
    if isinstance(value, (list, tuple)):
        return list(map(_copied, value))
    if isinstance(value, (bytearray, memoryview)):
        return bytes(value)
    if isinstance(value, (imported("numpy", "generic"), imported("numpy", "ndarray"))):
        return _copied(_from_numpy(value)) if value.dtype.kind == "O" else value.copy()
    return value
