"""The forms of one frame.

A pandas column of dicts or lists goes as text to a json column, and as Arrow's own types to any other. But a node knows a repeat by its bytes.
So a repeat must find the form that has landed, which an earlier release may have chosen, or which suited a table that has changed since.
"""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import pyarrow as pa

from . import frames

_MISFITS = (ValueError, TypeError, OverflowError, pa.ArrowException)


class Forms:
    def __init__(self, rows: Any, types: Callable[[], dict[str, str] | None]) -> None:
        self._rows, self.nested = rows, frames.nested_columns(rows)
        known = types() if self.nested else None
        self.texts = [name for name in self.nested if known and known.get(name) == "json"]
        self._fitting: pa.Table | None = None
        self._misfit: Exception | None = None
        try:
            self._fitting = frames.as_table(rows, self.texts, known)
        except _MISFITS as error:
            if not self.nested:
                raise
            self._misfit = error
        self.is_frame = bool(self.nested) or self._fitting is not None

    def fitting(self) -> pa.Table:
        """Returns the form for the table as it is, or raises why there is none. Only this one may add rows."""
        if self._misfit:
            raise self._misfit
        return self._fitting

    def fits(self, form: pa.Table) -> bool:
        return form is self._fitting

    def likely(self, sent: list[list[str]]) -> Iterator[pa.Table]:
        """Yields the forms that may have landed. sent has the texts of earlier calls, as far as they are known."""
        if self._fitting is not None:
            yield self._fitting
        for texts in dict.fromkeys(map(tuple, [*sent, [], self.nested])):
            if self._misfit or list(texts) != self.texts:
                with contextlib.suppress(*_MISFITS):
                    yield frames.as_table(self._rows, texts)
