"""Keeps a Writer's acknowledged writes, and sends them again after a restore or a promotion."""

import collections
import dataclasses
import datetime
from collections.abc import Iterator
from typing import Any

# The time between two acknowledgments counts for at most so many seconds. Otherwise the outage itself would use up the time to keep.
_LONGEST_PAUSE = 1.0
# How long a kept key is sent again. A cluster knows one for at least 82 of its epochs, and a call may retry for 20.
# No table is erased sooner after its drop.
_KEY_EPOCHS = 60


@dataclasses.dataclass(frozen=True)
class Resent:
    """Counts the writes that were missing from the cluster and have landed, and those that it had."""

    landed: int = 0
    duplicates: int = 0


@dataclasses.dataclass(slots=True)
class KeptWrite:
    """A write that has been acknowledged."""

    table: str
    body: bytes
    name: dict[str, Any]  # with its generation
    cost: int
    epoch: int  # that the client had heard of when the write was taken, or else acknowledged
    # These are by time.monotonic, and acknowledged_on is by the calendar.
    taken: float
    acknowledged: float
    acknowledged_on: float
    at: float = 0

    def is_recent(self, epoch: int) -> bool:
        """Returns whether a cluster in this epoch still knows the write's key and its table, unless it has lost them."""
        return not self.epoch or epoch <= self.epoch + _KEY_EPOCHS


class Kept:
    """The last acknowledged writes, oldest first. Its Writer guards it."""

    def __init__(self, seconds: float, max_bytes: int) -> None:
        self.seconds, self._max_bytes = seconds, max_bytes
        self._writes: collections.deque[KeptWrite] = collections.deque()
        self._bytes = 0
        self._at = self._last = 0.0  # for how long writes have been acknowledged, and when the last was
        self._dropped_until = float("-inf")

    def add(self, write: KeptWrite) -> None:
        """Takes the newest, and drops those that are too old or too many."""
        self._at, self._last = self._at + min(write.acknowledged - self._last, _LONGEST_PAUSE), write.acknowledged
        write.at = self._at
        self._writes.append(write)
        self._bytes += write.cost
        while self._writes and (self._bytes > self._max_bytes or self._at - self._writes[0].at > self.seconds):
            dropped = self._writes.popleft()
            self._bytes, self._dropped_until = self._bytes - dropped.cost, dropped.acknowledged_on

    def since(self, moment: float) -> tuple[list[KeptWrite], bool]:
        """Returns those that were acknowledged at or after a time, and whether none of that time has been dropped."""
        return [write for write in self._writes if write.acknowledged_on >= moment], self._dropped_until < moment


def seconds_of(moment: datetime.datetime | str) -> float:
    """Takes a time as a restore prints it, or a datetime with its zone."""
    if isinstance(moment, str):
        moment = datetime.datetime.fromisoformat(moment.replace("Z", "+00:00"))
    if moment.tzinfo is None:
        raise ValueError("the time from which to resend needs its zone")
    return moment.timestamp()


def table_id(generation: str | bytes | None) -> int:
    """Returns the id with which a generation begins, or 0. A table that was made later has a higher one."""
    digits = (generation.decode() if isinstance(generation, bytes) else generation or "").partition(".")[0]
    return int(digits) if digits.isdecimal() else 0


def waves(writes: list[KeptWrite]) -> Iterator[list[KeptWrite]]:
    """Yields the writes in groups. A write is in a later group than all that had been acknowledged when it was taken."""
    wave: list[KeptWrite] = []
    first = float("inf")
    for write in sorted(writes, key=lambda write: write.taken):
        if write.taken >= first:
            yield wave
            wave, first = [], float("inf")
        wave.append(write)
        first = min(first, write.acknowledged)
    if wave:
        yield wave
