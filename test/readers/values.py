"""Rows with every column type: the awkward values first, then random ones."""

import base64
import datetime as dt
import decimal
import json
import random
import struct
import uuid

import pyarrow as pa


def _decimals(precision, scale):
    def of(unscaled):
        return decimal.Decimal(f"{unscaled}e-{scale}")
    most = 10**precision - 1
    return pa.decimal128(precision, scale), [of(-most), of(most), of(0), of(-1)], lambda r: of(r.randint(-most, most))


def _integers(bits):
    least, most = -2**(bits - 1), 2**(bits - 1) - 1
    return getattr(pa, f"int{bits}")(), [least, most, 0, -1], lambda r: r.randint(least, most)


def _times(zone):
    start = dt.datetime(1970, 1, 1, tzinfo=zone)
    edges = [dt.datetime.min.replace(tzinfo=zone), dt.datetime.max.replace(tzinfo=zone), start - dt.timedelta(microseconds=1)]
    return pa.timestamp("us", zone and "UTC"), edges, lambda r: start + dt.timedelta(microseconds=r.getrandbits(51))


def _single(x):
    return struct.unpack("f", struct.pack("f", x))[0]


# column: its Turntable type, its Arrow type, its awkward values, and a way to draw others.
# Parquet keeps a decimal in one of three ways, by its precision.
KINDS = {
    "flag": ("boolean", pa.bool_(), [True, False], lambda r: r.random() < 0.5),
    "small": ("int", *_integers(32)),
    "big": ("long", *_integers(64)),
    "single": ("float", pa.float32(), [_single(3.4e38), _single(-1e-45), 0.0], lambda r: _single(r.gauss())),
    "wide": ("double", pa.float64(), [1.7976931348623157e308, -5e-324, 0.0], lambda r: r.gauss()),
    "dec9": ("decimal(9,2)", *_decimals(9, 2)),
    "dec18": ("decimal(18,0)", *_decimals(18, 0)),
    "dec22": ("decimal(22,4)", *_decimals(22, 4)),
    "dec38": ("decimal(38,10)", *_decimals(38, 10)),
    "day": ("date", pa.date32(), [dt.date.min, dt.date.max, dt.date(1969, 12, 31)],
            lambda r: dt.date.fromordinal(r.randint(700_000, 750_000))),
    "wall": ("timestamp", *_times(None)),
    "instant": ("timestamptz", *_times(dt.timezone.utc)),
    "words": ("string", pa.string(), ["", "Zürich 🚚 \"\\\n\0", "\U0010ffff" * 100, "a" * 5000], lambda r: r.randbytes(9).hex()),
    "tag": ("uuid", None, [uuid.UUID(int=0), uuid.UUID(int=2**128 - 1), uuid.UUID(int=2**127)],
            lambda r: uuid.UUID(int=r.getrandbits(128))),
    "blob": ("binary", pa.binary(), [b"", b"\0", b"\xff" * 100], lambda r: r.randbytes(r.randint(1, 20))),
}

COLUMNS = [{"name": "n", "type": "long", "required": True}] + [{"name": k, "type": v[0]} for k, v in KINDS.items()]


def row(n):
    """Returns row number n, the same every time."""
    r = random.Random(n)
    return {"n": n} | {name: edges[n] if n < len(edges) else None if r.random() < 0.1 else draw(r)
                       for name, (_, _, edges, draw) in KINDS.items()}


def ndjson(rows):
    def spell(value):
        if isinstance(value, bytes):
            return base64.b64encode(value).decode()
        if isinstance(value, decimal.Decimal):
            return format(value, "f")
        return value.isoformat() if isinstance(value, dt.date) else str(value)
    return "\n".join(json.dumps(r, default=spell) for r in rows).encode()


def rows_of(arrow):
    """Returns what an engine read, in the order of n, having checked each column's type."""
    same = {pa.large_string(): pa.string(), pa.large_binary(): pa.binary()}
    for field in arrow.schema:
        # Arrow's own type for a UUID is new, and only some engines use it.
        if field.name in KINDS and field.name != "tag":
            assert same.get(field.type, field.type) == KINDS[field.name][1], field
    rows = sorted(arrow.to_pylist(), key=lambda r: r["n"])
    for r in rows:
        if isinstance(r.get("tag"), str):
            r["tag"] = uuid.UUID(r["tag"])
    return rows
