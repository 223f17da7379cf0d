"""Follows a table from node to node, with no row missed or repeated."""

import contextlib
import json
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlencode

import urllib3

from .errors import Unavailable
from .nodes import Nodes

_MARK = "_turntable_mark"
# How often in a row a stream may break without bringing anything new.
_MAX_BREAKS = 8


def follow(nodes: Nodes, path: str, after: int, generation: str | None) -> Iterator[dict[str, Any]]:
    """path is that of a read, with its question mark, where and columns."""
    if not (after and generation):
        if after:  # A plain read would not mention rows that have expired since.
            checked = nodes.request("GET", f"{path}&follow=true&limit=0&after={after}")
            generation = checked.headers["Turntable-Generation"]
        # A stream's first rows could not be resumed, so they come by a plain read.
        first = nodes.request("GET", f"{path}&after={after}" if after else path, {"Turntable-Generation": generation} if generation else {})
        after, generation = max(after, int(first.headers["Turntable-Version"])), first.headers["Turntable-Generation"]
        yield from map(json.loads, first.data.splitlines())
    yield from _appends(nodes, path, after, generation)


def _appends(nodes: Nodes, path: str, mark: int, generation: str) -> Iterator[dict[str, Any]]:
    """A node sends every row that was appended, deleted or not, or refuses. So a mark and the number of rows since are a position that no removal can shift."""
    yielded = breaks = 0
    while breaks <= _MAX_BREAKS:
        query, received = urlencode({"follow": "true", "marks": "true", "after": mark}), 0
        stream = nodes.request("GET", f"{path}&{query}", {"Turntable-Generation": generation, "Turntable-Early-Marks": "true"}, streams=True)
        breaks += 1
        try:
            with contextlib.closing(stream):
                for row in (json.loads(line) for line in stream if line.endswith(b"\n")):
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
