"""Turns Python's values into a request's body."""

import base64
import datetime
import decimal
import json
import sys
import uuid
from typing import Any

NDJSON = "application/x-ndjson"
ARROW = "application/vnd.apache.arrow.stream"


def as_ndjson(rows: list[Any]) -> tuple[bytes, bool]:
    """Returns a body for some dicts, and whether it spells any bytes in base64. The same rows always give the same body."""
    has_bytes = False

    def plain(v: object) -> object:
        nonlocal has_bytes
        if type(v) is datetime.datetime:  # the commonest, and no NaT
            return v.isoformat()
        has_bytes = has_bytes or isinstance(v, (bytes, bytearray, memoryview))
        return _plain(v)

    encode = json.JSONEncoder(ensure_ascii=False, default=plain).encode
    lines = [_as_utf8(encode(row if type(row) is dict else dict(row.items()))) for row in rows]
    return b"\n".join([*lines, b""]), has_bytes


def as_json(value):
    return _as_utf8(_ENCODER.encode(value))


def _as_utf8(text: str) -> bytes:
    # Half a surrogate pair becomes JSON's escape for it, so that the node judges its row alone.
    return text.encode("utf-8", "backslashreplace")


def _plain(v):
    """Returns what stands for a value that JSON lacks. The encoder calls it again if need be."""
    # A library that was never imported has made no values.
    pandas, numpy = sys.modules.get("pandas"), sys.modules.get("numpy")
    if pandas and (v is pandas.NA or v is pandas.NaT):
        return None
    if numpy and isinstance(v, (numpy.generic, numpy.ndarray)):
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


_ENCODER = json.JSONEncoder(ensure_ascii=False, default=_plain)
