"""Frames of pandas, Polars and Arrow: their columns' types, and the writes that carry their rows."""

import bisect
import decimal
import math
import sys
from collections.abc import Collection, Mapping, ValuesView
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from . import nested
from .encode import as_json, imported, respelt
from .objects import Objects, are_nested

# What a node takes in one write by default.
MAX_BODY = 16 << 20
MAX_ROWS = 4 << 20
# These decide where a larger frame is cut. If they change, a frame that was partly written before is refused.
PIECE_BYTES = 8 << 20
PIECE_ROWS = 1 << 16

_TYPES = {
    pa.bool_(): "boolean",
    **dict.fromkeys([pa.int8(), pa.int16(), pa.int32(), pa.uint8(), pa.uint16()], "int"),
    **dict.fromkeys([pa.int64(), pa.uint32(), pa.uint64()], "long"),
    pa.float32(): "float",
    pa.float64(): "double",
    **dict.fromkeys([pa.date32(), pa.date64()], "date"),
    **dict.fromkeys([pa.string(), pa.large_string(), pa.string_view()], "string"),
    **dict.fromkeys([pa.binary(), pa.large_binary(), pa.binary_view()], "binary"),
}
_LARGE = {"string": pa.large_string(), "binary": pa.large_binary()}


def as_table(rows, texts=(), types=None):
    """Returns a frame as a pyarrow.Table, or None if rows is no frame.

    Those of its nested_columns that are in texts become JSON. The others are checked against a table's types, if those are given.
    """
    if isinstance(rows, imported("pandas", "DataFrame")):
        rows = _from_pandas(rows, texts, types)
    if isinstance(rows, imported("polars", "DataFrame")):
        for name, kind in rows.schema.items():
            if kind == imported("polars", "Object"):  # Arrow would get their addresses in memory
                raise ValueError(f"column {name!r} holds Python objects: turn them into strings or numbers first")
    if not hasattr(rows, "__arrow_c_stream__"):
        return None
    table = pa.table(rows).replace_schema_metadata()
    for field in filter(_has_periods, table.schema):  # A node would get a count of periods since 1970.
        raise ValueError(f"column {field.name!r} holds periods: turn them into times or strings first")
    return table


def nested_columns(rows: Any) -> list[str]:
    """Returns the names of a pandas frame's columns of dicts or lists."""
    columns = rows.items() if isinstance(rows, imported("pandas", "DataFrame")) else ()
    return [str(name) for name, values in columns if (objects := _objects(values)) is not None and are_nested(objects)]


def _objects(values: Any) -> Any:
    objects = values.cat.categories if values.dtype == "category" else values
    return objects if objects.dtype == object else None


def _from_pandas(frame: Any, texts: Collection[str], types: dict[str, str] | None) -> pa.Table:
    frame, checks = frame.copy(deep=False), {}
    for i, (name, values) in enumerate(list(frame.items())):
        if (objects := _objects(values)) is None:
            continue
        if str(name) in texts:
            frame.isetitem(i, values.astype(object).map(_document, na_action="ignore").astype(object))
            continue
        checks[i] = Objects(str(name), objects)
        if types is not None and are_nested(objects):
            checks[i].check_for(types.get(str(name)) or "")
    table = pa.Table.from_pandas(frame, preserve_index=False)
    for i, check in checks.items():
        table = table.set_column(i, table.field(i).name, check.checked(frame.iloc[:, i], table[i]))
    return table


def _document(value: object) -> str:
    """Returns the text that a json column would get if the value were in a dict."""
    value = _as_arrow_reads(value)
    for _, kind in respelt(value):
        raise ValueError(f"a json value can't hold {kind if kind == 'bytes' else f'a {kind} key'}: convert that to a string first")
    return as_json(value).decode()


def _as_arrow_reads(value: Any) -> Any:
    """In a pandas frame a NaN is null at any depth, and a set is a list."""
    numpy = sys.modules["numpy"]  # pandas has imported it
    if isinstance(value, (str, int)):
        return value
    if isinstance(value, (float, numpy.floating, decimal.Decimal)):
        return None if math.isnan(value) else value
    if isinstance(value, Mapping):
        return {key: _as_arrow_reads(inner) for key, inner in value.items()}
    if isinstance(value, (list, tuple, set, frozenset, ValuesView)) or isinstance(value, numpy.ndarray) and value.ndim:
        return list(map(_as_arrow_reads, value))
    return value


def _has_periods(field: pa.Field) -> bool:
    t = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
    name = getattr(t, "extension_name", None) or (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
    return name == "pandas.period" or any(_has_periods(t.field(i)) for i in range(t.num_fields))


def index_names(rows):
    """Returns the names of a DataFrame's index that are no column of it."""
    if isinstance(rows, imported("pandas", "DataFrame")):
        return [name for name in rows.index.names if name is not None and name not in rows.columns]
    return []


def columns_of(source):
    """Returns {name: type} for a frame or a pyarrow.Schema, and anything else as it is."""
    if not isinstance(source, pa.Schema):
        if (table := as_table(source)) is None:
            return source
        source = table.schema
    if len(set(source.names)) < len(source):
        raise ValueError("the frame has two columns of one name")
    for field in source:
        if not _type_of(field.type):
            raise ValueError(f"column {field.name!r} is {field.type}, for which there is no column type: cast it first")
    return {field.name: _type_of(field.type) for field in source}


def _type_of(t):
    if pa.types.is_dictionary(t):
        return _type_of(t.value_type)
    if isinstance(t, pa.BaseExtensionType):
        return "uuid" if t.extension_name == "arrow.uuid" else None
    if t.num_fields:
        return _nested_type_of(t)
    if pa.types.is_timestamp(t):
        return "timestamptz" if t.tz else "timestamp"
    if pa.types.is_decimal128(t):
        return f"decimal({t.precision},{t.scale})"
    return "binary" if pa.types.is_fixed_size_binary(t) else _TYPES.get(t)


def _nested_type_of(t):
    if pa.types.is_struct(t):
        kind, members = "struct", [(nested.spelt(field.name) + ":", _type_of(field.type)) for field in t]
    elif pa.types.is_map(t):
        kind, members = "map", [("", _type_of(t.key_type)), ("", _type_of(t.item_type))]
    else:
        kind, members = "list", [("", nested.is_list(t) and _type_of(t.value_type))]
    return f"{kind}<{','.join(map(''.join, members))}>" if all(inner for _, inner in members) else None


def as_one_body(table):
    """Returns the body of one write with all the rows, or None if they don't fit in one.

    The answer must not depend on how the frame lies in memory. A repeat that went in pieces
    where the first attempt went whole would have other names, and so land as well.
    """
    if table.num_rows > MAX_ROWS or table.num_rows * table.num_columns > MAX_BODY:
        return None
    if (pc.sum(_row_sizes(table, per_value=1)).as_py() or 0) > MAX_BODY:  # as a node counts
        return None
    body = _body(table)
    if len(body) > MAX_BODY:  # A slice keeps the whole of its frame's categories.
        body = _body(table, decode=True)
    return body if len(body) <= MAX_BODY else None


def cuts(table):
    """Returns each piece's first row, and the table's end. Where it cuts depends only on the values up to there."""
    starts = [0]
    while starts[-1] < table.num_rows:
        ends = pc.cumulative_sum(_row_sizes(table.slice(starts[-1], PIECE_ROWS), per_value=16))
        starts.append(starts[-1] + max(1, bisect.bisect_right(ends, PIECE_BYTES, key=lambda end: end.as_py())))
    return starts


def piece(table, start=0, end=None):
    """Returns the body of a write with those rows."""
    return _body(table[start:end], decode=True)


def _row_sizes(table, per_value):
    sizes = pa.repeat(per_value * table.num_columns, table.num_rows)
    for column in table.columns:
        if _type_of(column.type) in _LARGE or column.type.num_fields:
            sizes = pc.add(sizes, pa.chunked_array([_inner_sizes(chunk, per_value) for chunk in column.chunks], pa.int64()))
    return sizes


def _inner_sizes(values, per_value):
    """Returns the size of what each value holds: its bytes, or its fields and entries."""
    t, sizes = values.type, pa.repeat(0, len(values))
    if pa.types.is_struct(t):
        for field in values.flatten():
            sizes = pc.add(sizes, pc.add(_inner_sizes(field, per_value), per_value))
    elif pa.types.is_fixed_size_list(t):
        return _inner_sizes(values.cast(pa.large_list(t.value_type)), per_value)
    elif pa.types.is_map(t) or nested.is_list(t):
        first, end = values.offsets[0].as_py(), values.offsets[-1].as_py()
        entries = pc.add(_inner_sizes(values.values[first:end], per_value), per_value)
        ends = pa.concat_arrays([pa.array([0]), pc.cumulative_sum(entries)]).take(pc.subtract(values.offsets, first))
        return pc.if_else(values.is_valid(), pc.subtract(ends[1:], ends[:-1]), 0)
    return _lengths(values) if _type_of(t) in _LARGE else sizes


def _lengths(values):
    if pa.types.is_dictionary(values.type):
        return _lengths(values.dictionary).take(values.indices).fill_null(0)
    return pc.binary_length(values.cast(pa.large_binary())).fill_null(0)


def _body(table, decode=False):
    columns = [_packed(column, decode) for column in table.columns]
    table = pa.table(columns, names=table.column_names)
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def _packed(column, decode):
    """Copies values, since a slice would bring along bytes of the rows around it: all of them, if it is a view."""
    kind, chunks = _LARGE.get(_type_of(column.type)), column.chunks
    if pa.types.is_dictionary(column.type):
        if decode:
            chunks = [c.dictionary.cast(kind or c.dictionary.type).take(c.indices) for c in chunks]
        elif kind:
            chunks = [pa.DictionaryArray.from_arrays(c.indices, c.dictionary.cast(kind)) for c in chunks]
    elif column.type in (pa.string_view(), pa.binary_view()):
        chunks = [chunk.cast(kind) for chunk in chunks]
    elif column.type.num_fields:
        chunks = [chunk.cast(nested.plain_type(column.type)) for chunk in chunks]
    if not len(column):
        return column
    values = pa.chunked_array(chunks).combine_chunks()
    return values.take(pc.indices_nonzero(pa.repeat(True, len(values))))
