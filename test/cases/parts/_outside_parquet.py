"""Writes Parquet with the lists of two levels that parquet-avro makes by default. pyarrow reads those, but can't write them."""
import itertools
import struct

REQUIRED, OPTIONAL, REPEATED = range(3)
I32, I64, BINARY, LIST, STRUCT = 5, 6, 8, 9, 12  # Thrift's types


def _varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + _varint(n >> 7)


def _thrift(kind, value):
    if kind == STRUCT:
        numbers = [0, *value]
        return b"".join(bytes([n - last << 4 | value[n][0]]) + _thrift(*value[n]) for last, n in itertools.pairwise(numbers)) + b"\0"
    if kind == LIST:
        return bytes([len(value[1]) << 4 | value[0]]) + b"".join(_thrift(value[0], one) for one in value[1])
    return _varint(len(value)) + value.encode() if kind == BINARY else _varint(value << 1)


def _levels(levels):
    runs = b"".join(bytes([2, level]) for level in levels)
    return struct.pack("<I", len(runs)) + runs


def _flat(value, depth, repetition):
    if not isinstance(value, list) or not value:
        return [(repetition, depth, value)]
    return [entry for i, inner in enumerate(value) for entry in _flat(inner, depth + 1, depth + 1 if i else repetition)]


def old_lists(column, inner, depth, rows):
    """One required column of lists of longs, nested so deep. Each repeated level has the name that inner gives it from its parent's."""
    path = [column]
    for _ in range(depth):
        path.append(inner(path[-1]))
    groups = [{3: (I32, REPEATED if i else REQUIRED), 4: (BINARY, name), 5: (I32, 1), 6: (I32, 3)} for i, name in enumerate(path[:-1])]
    schema = [{4: (BINARY, "row"), 5: (I32, 1)}, *groups, {1: (I32, 2), 3: (I32, REPEATED), 4: (BINARY, path[-1])}]
    repetitions, definitions, values = zip(*(entry for row in rows for entry in _flat(row, 0, 0)))
    body = _levels(repetitions) + _levels(definitions) + b"".join(struct.pack("<q", v) for v in values if v != [])
    size = (I32, len(body))
    page = _thrift(STRUCT, {1: (I32, 0), 2: size, 3: size, 5: (STRUCT, {1: (I32, len(values)), 2: (I32, 0), 3: (I32, 3), 4: (I32, 3)})}) + body
    size, count = (I64, len(page)), (I64, len(rows))
    chunk = {1: (I32, 2), 2: (LIST, (I32, [0, 3])), 3: (LIST, (BINARY, path)), 4: (I32, 0), 5: (I64, len(values)), 6: size, 7: size, 9: (I64, 4)}
    group = {1: (LIST, (STRUCT, [{2: (I64, 4), 3: (STRUCT, chunk)}])), 2: size, 3: count}
    footer = _thrift(STRUCT, {1: (I32, 1), 2: (LIST, (STRUCT, schema)), 3: count, 4: (LIST, (STRUCT, [group]))})
    return b"PAR1" + page + footer + struct.pack("<I", len(footer)) + b"PAR1"
