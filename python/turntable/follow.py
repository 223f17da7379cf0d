"""Follows a table from node to node, with no row missed or repeated."""

import contextlib
import decimal
import json
import math
from collections.abc import Generator, Iterator
from typing import Any
from urllib.parse import urlencode

import urllib3

from . import envelope
from .errors import Refused, Unavailable
from .nodes import Nodes

_MARK = "_turntable_mark"
# How often in a row a stream may break without bringing anything new.
_MAX_BREAKS = 8


def _integer(text: str) -> int | decimal.Decimal:
    try:
        return int(text)
    except ValueError:  # Python limits an integer's digits.
        return decimal.Decimal(text)


def _fraction(text: str) -> float | decimal.Decimal:
    """A number that is too large or too small for a float comes as a Decimal, if that can hold it."""
    number = float(text)
    if number == 0 or math.isinf(number):
        with contextlib.suppress(decimal.InvalidOperation):
            return decimal.Decimal(text) or number
    return number


_DECODER = json.JSONDecoder(parse_int=_integer, parse_float=_fraction)


def _row_of(line: bytes) -> dict[str, Any]:
    return _DECODER.decode(line.decode())


def follow(nodes: Nodes, path: str, after: int | None, generation: str | None) -> Iterator[dict[str, Any]]:
    """path is that of a read, with its question mark, where and columns. With a generation, an after of 0 is a place like any other."""
    columns: set[str] = set()
    with contextlib.closing(_rows(nodes, path, after, generation)) as rows:
        for row in rows:
            columns = columns or {*row, "_turntable_deleted"}  # Only a keyed table's changes have that one.
            # A stream that is opened again has the columns that were added meanwhile.
            yield row if row.keys() <= columns else {name: value for name, value in row.items() if name in columns}


def _rows(nodes: Nodes, path: str, after: int | None, generation: str | None) -> Generator[dict[str, Any], None, None]:
    if after is None or not generation:
        try:
            first = _first_rows(nodes, path, after, generation)
        except Refused as refusal:
            if after != 0 or refusal.code != "version_expired":
                raise
            first = _first_rows(nodes, path, None, None)  # A new follower is owed no changes that were erased before it began.
        after, generation = max(after or 0, int(first.headers["Turntable-Version"])), first.headers["Turntable-Generation"]
        yield from map(_row_of, first.data.splitlines())
    yield from _appends(nodes, path, after, generation)


def _first_rows(nodes: Nodes, path: str, after: int | None, generation: str | None) -> Any:
    """A stream's first rows could not be resumed, so they come by a plain read."""
    if after is not None:  # A plain read would not mention rows that have expired since.
        checked = nodes.request("GET", f"{path}&follow=true&limit=0&after={after}")
        generation = checked.headers["Turntable-Generation"]
    return nodes.request("GET", path if after is None else f"{path}&after={after}", {"Turntable-Generation": generation} if generation else {})


def _appends(nodes: Nodes, path: str, mark: int, generation: str) -> Iterator[dict[str, Any]]:
    """A node sends every row that was appended, deleted or not, or refuses. So a mark and the number of rows since are a position that no removal can shift."""
    yielded = breaks = 0
    while breaks <= _MAX_BREAKS:
        query, received = urlencode({"follow": "true", "marks": "true", "after": mark}), 0
        stream = nodes.request("GET", f"{path}&{query}", {"Turntable-Generation": generation, "Turntable-Early-Marks": "true"}, streams=True)
        breaks += 1
        try:
            with contextlib.closing(stream):
                for row in map(_row_of, envelope.lines(stream)):
                    if _MARK in row:
                        breaks = 0 if row[_MARK] > mark else breaks
                        mark, yielded, received = max(mark, row[_MARK]), max(yielded - received, 0), 0
                    elif (received := received + 1) > yielded:
                        yielded, breaks = received, 0
                        yield row
        except urllib3.exceptions.ReadTimeoutError:
            breaks = 0  # The table is quiet, or the node has frozen. Asking again deals with both.
        except urllib3.exceptions.HTTPError:
            pass
    raise Unavailable(f"the stream broke off {breaks} times in a row after version {mark}")
