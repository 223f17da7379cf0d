"""Four kinds of uneven rows, none like the benchmark's, in each form that a door takes."""

import csv
import datetime
import decimal
import functools
import io
import json
import random
from collections.abc import Callable
from typing import Any

import pyarrow as pa

Row = dict[str, Any]
ALPHABETS = ["abcdefghiklmnoprstuw"] * 4 + ["aäeéiloöprsßtuü", "абвгдежиклмнопрст", "日本語東京大阪倉庫配送荷物", "ابتثجحخدذرزسش", "📦🚚✅"]
START = datetime.datetime(2026, 5, 1, tzinfo=datetime.timezone.utc)
COMMON = [("id", pa.int64()), ("customer", pa.string()), ("at", pa.timestamp("us", "UTC"))]
WIDE_TYPES = [pa.int32(), pa.float64(), pa.string(), pa.bool_(), pa.int64()]
WIDE_COLUMNS = 400


class Source(random.Random):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.words = ["".join(self.choices(self.choice(ALPHABETS), k=self.randint(5, 11))) for _ in range(30000)]

    def skewed(self, limit: int) -> int:
        """Returns a number below limit. Each order of magnitude is as likely as the next."""
        return int((limit + 1) ** self.random()) - 1

    def word(self) -> str:
        return self.words[self.skewed(len(self.words))]

    def prose(self, words: int) -> str:
        return "".join(self.word() + gap for gap in self.choices([" ", ", ", ".\n", ' "', '" '], [40, 4, 2, 1, 1], k=words)) + "."

    def narrow(self) -> Row:
        return {"city": self.word(), "price": decimal.Decimal(self.skewed(10**8)).scaleb(-2), "ratio": self.random(),
                "paid": self.random() < 0.9, "note": self.prose(self.skewed(12)) if self.random() < 0.2 else None}

    def wide(self) -> Row:
        makers: list[Callable[[], Any]] = [lambda: self.skewed(10**5), lambda: round(self.gauss(20, 9), 2), self.word, lambda: self.random() < 0.3, lambda: self.getrandbits(50)]
        return {f"field_{i}": makers[i % len(makers)]() if self.random() < 30 / (i + 1) else None for i in range(WIDE_COLUMNS)}

    def nested(self) -> Row:
        items = [{"sku": self.word(), "count": self.skewed(99), "tags": [self.word() for _ in range(self.skewed(5))]} for _ in range(self.skewed(40))]
        address = {"street": self.prose(2), "place": {"lat": self.uniform(-90, 90), "lon": self.uniform(-180, 180)}}
        labels = sorted((self.word(), self.word()) for _ in range(self.skewed(8)))  # in the order in which Go encodes a map
        return {"address": address if self.random() < 0.9 else None, "items": items, "labels": dict(labels)}

    def text(self) -> Row:
        return {"title": self.prose(6), "body": self.prose(min(int(self.lognormvariate(5, 1.7)), 40000))}


ITEM = pa.struct({"sku": pa.string(), "count": pa.int32(), "tags": pa.list_(pa.string())})
ADDRESS = pa.struct({"street": pa.string(), "place": pa.struct({"lat": pa.float64(), "lon": pa.float64()})})
SHAPES = {
    "narrow": [("city", pa.string()), ("price", pa.decimal128(12, 2)), ("ratio", pa.float64()), ("paid", pa.bool_()), ("note", pa.string())],
    "wide": [(f"field_{i}", WIDE_TYPES[i % len(WIDE_TYPES)]) for i in range(WIDE_COLUMNS)],
    "nested": [("address", ADDRESS), ("items", pa.list_(ITEM)), ("labels", pa.map_(pa.string(), pa.string()))],
    "text": [("title", pa.string()), ("body", pa.string())],
}


def spelt(value: Any) -> Any:
    """Returns a value as a read of JSON gives it."""
    if isinstance(value, datetime.datetime):
        return value.strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    return str(value) if isinstance(value, decimal.Decimal) else value


def plain(row: Row) -> Row:
    return {name: spelt(value) for name, value in row.items() if value is not None}


as_json = json.JSONEncoder(ensure_ascii=False, separators=(",", ":")).encode


class Data:
    """Rows in the order of their ids."""

    def __init__(self, rows: list[Row], schema: pa.Schema) -> None:
        self.rows, self.frame = rows, pa.Table.from_pylist(rows, schema)
        self.plain = [plain(row) for row in rows]
        self.lines = [as_json(row).encode() + b"\n" for row in self.plain]

    @classmethod
    def make(cls, shape: str, size: int, seed: int) -> "Data":
        """Returns rows that have at least size bytes as NDJSON."""
        source, rows = Source(seed), list[Row]()
        while size > 0:
            at = START + datetime.timedelta(seconds=len(rows) - source.skewed(9999) + source.random())
            rows.append({"id": len(rows), "customer": source.word(), "at": at, **getattr(source, shape)()})
            size -= len(as_json(plain(rows[-1])).encode()) + 1
        return cls(rows, pa.schema(COMMON + SHAPES[shape]))

    @functools.cached_property
    def pieces(self) -> list["Data"]:
        """The rows in writes of about 2 MB of NDJSON."""
        step = -(-len(self.rows) // max(1, round(len(self.ndjson()) / 2e6)))
        return [Data(self.rows[i:i + step], self.frame.schema) for i in range(0, len(self.rows), step)]

    def ndjson(self) -> bytes:
        return b"".join(self.lines)

    def csv(self) -> bytes:
        text = io.StringIO()
        writer = csv.DictWriter(text, self.frame.column_names, lineterminator="\n")
        writer.writeheader()
        writer.writerows({name: value if isinstance(value, str) else as_json(value) for name, value in row.items()} for row in self.plain)
        return text.getvalue().encode()

    def arrow(self) -> bytes:
        sink = io.BytesIO()
        with pa.ipc.new_stream(sink, self.frame.schema) as writer:
            writer.write_table(self.frame)
        return sink.getvalue()

    def check_ndjson(self, body: bytes) -> None:
        self.check_dicts([json.loads(line) for line in body.splitlines()])

    def check_csv(self, body: bytes) -> None:
        csv.field_size_limit(len(body))
        texts = {name for row in self.plain for name, value in row.items() if isinstance(value, str)}
        records = csv.DictReader(io.StringIO(body.decode(), newline=""))
        self.check_dicts([{name: field if name in texts else json.loads(field) for name, field in record.items() if field} for record in records])

    def check_dicts(self, rows: list[Row]) -> None:
        assert sorted(map(plain, rows), key=lambda row: row["id"]) == self.plain, f"the {len(rows)} rows differ from the {len(self.rows)} that were sent"


def check_frame(got: pa.Table, want: pa.Table) -> None:
    assert got.num_rows == want.num_rows, f"{got.num_rows} rows came, and not {want.num_rows}"
    assert not want.num_rows or got.cast(want.schema).sort_by("id").equals(want), "the rows differ from those that were sent"
