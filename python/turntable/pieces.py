"""The names of a large frame's pieces, and what an error remembers of those that have landed."""

import base64
import contextlib
import dataclasses
import hashlib
import json
import re
import zlib
from collections.abc import Iterator
from typing import Any

import pyarrow as pa


def check_name(own: dict[str, Any]) -> None:
    """A node sees a frame's own name only with its last rows, or never. By then no other name could finish the frame."""
    text = own.get("key", own.get("producer"))
    if set(own) not in ({"key"}, {"producer", "sequence"}) or not re.fullmatch("[ -~]{1,128}", str(text).strip(" ")):
        raise ValueError("name a write with a key, or else with a producer and a sequence. A key or a producer is 1 to 128 printable ASCII characters")
    sequence = str(own.get("sequence", 1))
    if not (re.fullmatch("[0-9]+", sequence) and 0 < int(sequence) < 1 << 63):
        raise ValueError(f"a sequence is a whole number from 1 to {(1 << 63) - 1}")


def name_of(own: dict[str, Any], number: int) -> dict[str, Any]:
    """Pieces are numbered and not keyed, since a key might be forgotten before the last one is sent.

    A producer's pieces are in a series of that producer, which is the same for every token that may write as it.
    """
    if "producer" in own:
        return {"producer": own["producer"], "series": "rest-" + _digest(own), "sequence": number}
    return {"series": "frame-" + _digest(own), "sequence": number}


def earlier_first_name(own: dict[str, Any]) -> dict[str, Any]:
    """Earlier releases began a producer's frame under this name."""
    return {"series": "frame-" + _digest(own), "sequence": 1}


def _digest(own: dict[str, Any]) -> str:
    spelt = json.dumps({part: str(value) for part, value in own.items()}, sort_keys=True)
    return hashlib.sha256(spelt.encode()).hexdigest()[:32]


@dataclasses.dataclass
class Progress:
    """How far the calls for one frame have come. An error's name has it as text."""

    table: str | None = None  # the id of the table that has the rows
    rows: int = 0
    schemas: list[str] = dataclasses.field(default_factory=list)  # with which pieces have been sent
    texts: list[list[str]] = dataclasses.field(default_factory=list)  # the Forms.texts of the calls

    @staticmethod
    def read(text: str) -> "Progress":
        try:
            fields = json.loads(zlib.decompress(base64.b64decode(text)))
            return Progress(**{field.name: fields[field.name] for field in dataclasses.fields(Progress) if field.name in fields})
        except (ValueError, TypeError, zlib.error) as error:
            raise ValueError("progress must be as an error's name had it") from error

    def spelt(self, schema: pa.Schema) -> str:
        """Returns the text for read, after a call that has sent pieces with that schema."""
        schemas = sorted({*self.schemas, schema.serialize().to_pybytes().hex()})
        return base64.b64encode(zlib.compress(json.dumps(dataclasses.asdict(self) | {"schemas": schemas}).encode())).decode()

    def note(self, generation: str | None, rows: int) -> None:
        """Notes that so many rows have landed in that generation's table."""
        table = table_of(generation)
        self.table, self.rows = table, max(rows, self.rows) if table == self.table else rows

    def earlier_forms(self, rows: pa.Table) -> Iterator[pa.Table]:
        """Yields the same values in the types of earlier calls. A node knows a piece by its bytes, and a correction may change a type."""
        for spelt in self.schemas:
            schema = pa.ipc.read_schema(pa.py_buffer(bytes.fromhex(spelt)))
            with contextlib.suppress(pa.ArrowException, ValueError):
                if schema != rows.schema and (earlier := rows.cast(schema)).cast(rows.schema).equals(rows):
                    yield earlier


def table_of(generation: str | bytes | None) -> str | None:
    text = generation.decode() if isinstance(generation, bytes) else generation
    return text.partition(".")[0] if text else None
