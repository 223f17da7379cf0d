"""The tables and topics of the freight history, and what the manual says that a read of them gives."""
import collections
import math
from collections.abc import Iterable
from typing import Any

LARGE, KEYED, QUIET = "plain", "latest", [f"quiet_{n}" for n in range(30)]
TABLES = [LARGE, KEYED, *QUIET]
TOPICS = {"events": "delete", "states": "compact"}
DEPOTS, PARCELS = ["york", "leeds", "hull"], 1_100_003
BATCH = 100_000


def loaded_row(n: int) -> list[Any]:
    """The large table begins with such rows, so that a parcel's rows lie far apart."""
    return [n, DEPOTS[n % len(DEPOTS)], n % PARCELS]


class Entry:
    """A row, which versions from `landed` to just before `left` show."""

    def __init__(self, row: list[Any], landed: int, left: float = math.inf) -> None:
        self.row, self.landed, self.left = row, landed, left


class Model:
    """One table. It is given the writes in the order of the table's history."""

    def __init__(self, table: str) -> None:
        self.keyed = table == KEYED
        self.entries: list[Entry] = []  # without the loaded rows, which are too many
        self.by_parcel: dict[int, list[Entry]] = collections.defaultdict(list)
        self.batches: list[int] = []  # the versions of the loaded rows
        self.ranges: list[tuple[int, int, int]] = []  # the deletes of those: version, first id, and end
        self.parcels_deleted: dict[int, int] = {}  # when first, which is after the load

    def append(self, version: int, rows: list[list[Any]]) -> None:
        for row in rows:
            for earlier in self.by_parcel[row[2]] if self.keyed else []:
                if earlier.row[1] == row[1]:
                    earlier.left = min(earlier.left, version)
            if row[0] is not None:
                self.entries.append(entry := Entry(row, version))
                self.by_parcel[row[2]].append(entry)

    def delete(self, version: int, write: dict[str, Any]) -> int:
        """Returns how many rows it takes."""
        if "ids" in write:
            before = self.loaded_ids(version)
            self.ranges.append((version, *write["ids"]))
            return size(before) - size(self.loaded_ids(version))
        taken = self.shown(version, {"parcels": [write["parcel"]]})
        for entry in self.by_parcel[write["parcel"]]:
            entry.left = min(entry.left, version)
        self.parcels_deleted.setdefault(write["parcel"], version)
        return len(taken)

    def loaded(self, ids: Iterable[int]) -> list[Entry]:
        def left(n: int) -> float:
            return min([self.parcels_deleted.get(n % PARCELS, math.inf)] + [version for version, first, end in self.ranges if first <= n < end])
        return [Entry(loaded_row(n), self.batches[n // BATCH], left(n)) for n in sorted(ids) if n < len(self.batches) * BATCH]

    def loaded_ids(self, version: int) -> list[list[int]]:
        """Those that a version after the load shows, as ranges."""
        total, kept, at = len(self.batches) * BATCH, [], 0
        gaps = [(first, end) for when, first, end in self.ranges if when <= version]
        gaps += [(n, n + 1) for parcel, when in self.parcels_deleted.items() if when <= version for n in range(parcel, total, PARCELS)]
        for first, end in [*sorted(gaps), (total, total)]:
            kept += [[at, first]] * (at < first)
            at = max(at, end)
        return kept

    def shown(self, version: int, ask: dict[str, Any], depot: str | None = None) -> list[list[Any]]:
        """The rows of an answer, sorted. A read that names no parcel and no id never asks for loaded rows."""
        if "parcels" in ask:
            among = [entry for parcel in ask["parcels"] for entry in self.loaded(range(parcel, len(self.batches) * BATCH, PARCELS)) + self.by_parcel[parcel]]
        else:
            among = self.loaded([ask["id"]]) if "id" in ask else self.entries
        after = ask.get("after", 0)
        rows = sorted(entry.row for entry in among if after < entry.landed <= version < entry.left and depot in (None, entry.row[1]))
        return sorted({row[2]: row for row in rows}.values()) if "newest" in ask else rows


def size(ranges: list[list[int]]) -> int:
    return sum(end - first for first, end in ranges)
