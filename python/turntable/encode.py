"""Turns what callers hold into a request's body."""

import base64
import datetime
import decimal
import json
import sys
import uuid

import pyarrow as pa

NDJSON = "application/x-ndjson"
ARROW = "application/vnd.apache.arrow.stream"


def encode(rows):
    """Returns (content type, body). The same rows always give the same bytes."""
    pandas = sys.modules.get("pandas")  # if it was never imported, rows is no DataFrame
    if pandas and isinstance(rows, pandas.DataFrame):
        rows = pa.Table.from_pandas(rows, preserve_index=False)
    if hasattr(rows, "__arrow_c_stream__"):
        table = pa.table(rows).replace_schema_metadata()
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as writer:
            writer.write_table(table)
        return ARROW, sink.getvalue().to_pybytes()
    if isinstance(rows, dict):
        rows = [rows]
    return NDJSON, "".join(_line(row) for row in rows).encode()


def _line(row):
    return json.dumps({column: _value(v) for column, v in row.items()}, ensure_ascii=False) + "\n"


def _value(v):
    if isinstance(v, datetime.date):
        return v.isoformat()
    if isinstance(v, decimal.Decimal):
        return format(v, "f")
    if isinstance(v, uuid.UUID):
        return str(v)
    if isinstance(v, (bytes, bytearray, memoryview)):
        return base64.b64encode(v).decode()
    return v
