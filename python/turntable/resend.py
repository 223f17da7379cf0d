"""Keeps a Writer's acknowledged writes, and sends them again after a restore or a promotion."""

import collections
import dataclasses
import datetime
import math
from collections.abc import Iterator
from typing import Any

from .receipt import Receipt

# The time between two acknowledgments counts for at most so many seconds. Otherwise the outage itself would use up the time to keep.
_LONGEST_PAUSE = 1.0
# How long a kept key is sent again. A cluster knows one for at least 82 of its epochs, and a call may retry for 20.
# No table is erased sooner after its drop.
_KEY_EPOCHS = 60
# This follows the generation in a Receipt's resend. Then come a digest, a restore, the version and the node's time, with hyphens between.
_MARK = "~r"
# Asks for that field.
RESENDABLE = {"Turntable-Resendable": "true"}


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
    name: dict[str, Any]  # as from name_to_resend
    cost: int
    epoch: int  # that the client had heard of when the write was taken, or else acknowledged
    # These are by time.monotonic, and only put a Writer's own writes in order.
    taken: float
    acknowledged: float
    at: float = 0

    def nodes_time(self) -> float:
        """Returns when a node last acknowledged it, or infinity if that is unknown. This machine's calendar may differ from the cluster's."""
        milliseconds = self.name.get("generation", "").rpartition("-")[2]
        return int(milliseconds) / 1000 if milliseconds.isdecimal() else math.inf

    def landing(self) -> list[int]:
        """Returns the restore and the version of its last landing, or nothing if those are unknown."""
        return [int(part) for part in self.name.get("generation", "").split("-")[1:3]]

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
        self._dropped_until = -math.inf  # the latest known nodes_time of those that are not kept
        self._dropped_undated = False  # the last of them had none

    def add(self, write: KeptWrite) -> None:
        """Takes the newest, and drops those that are too old or too many."""
        self._at, self._last = self._at + min(write.acknowledged - self._last, _LONGEST_PAUSE), write.acknowledged
        write.at = self._at
        self._writes.append(write)
        self._bytes += write.cost
        while self._writes and (self._bytes > self._max_bytes or self._at - self._writes[0].at > self.seconds):
            dropped = self._writes.popleft()
            self._bytes, self._dropped_undated = self._bytes - dropped.cost, dropped.nodes_time() == math.inf
            if not self._dropped_undated:
                self._dropped_until = max(self._dropped_until, dropped.nodes_time())

    def since(self, moment: float) -> tuple[list[KeptWrite], bool]:
        """Returns those that were acknowledged at or after a time, and whether none of that time has been dropped."""
        moment = math.floor(moment * 1000) / 1000  # as the nodes' times are
        writes = [write for write in self._writes if write.nodes_time() >= moment]
        # A kept write from before that time shows that the dropped ones are from before it too.
        may_lack_undated = self._dropped_undated and len(writes) == len(self._writes)
        return writes, self._dropped_until < moment and not may_lack_undated


def _text_of(generation: str | bytes | None) -> str:
    return generation.decode() if isinstance(generation, bytes) else generation or ""


def is_resent(generation: str | bytes | None) -> bool:
    """Returns whether a write with this generation has been acknowledged before. It then never starts anew in another."""
    return _MARK in _text_of(generation)


def name_to_resend(name: dict[str, Any], receipt: Receipt) -> dict[str, Any]:
    """Returns a write's name with the generation for sending it again. A node of an earlier release gives no resend."""
    if receipt.resend:
        return name | {"generation": receipt.resend}
    return in_table(name, _text_of(name["generation"])) if name.get("generation") else name


def in_table(name: dict[str, Any], generation: str) -> dict[str, Any]:
    """Returns the name for sending a write again to the table of a generation."""
    return name | {"generation": generation.partition("~")[0] + _MARK + _text_of(name.get("generation")).partition(_MARK)[2]}


def seconds_of(moment: datetime.datetime | str) -> float:
    """Takes a time as a restore prints it, or a datetime with its zone."""
    if isinstance(moment, str):
        moment = datetime.datetime.fromisoformat(moment.replace("Z", "+00:00"))
    if moment.tzinfo is None:
        raise ValueError("the time from which to resend needs its zone")
    return moment.timestamp()


def table_id(generation: str | bytes | None) -> int:
    """Returns the id with which a generation begins, or 0. A table that was made later has a higher one."""
    digits = _text_of(generation).partition(".")[0]
    return int(digits) if digits.isdecimal() else 0


def _as_landed(writes: list[KeptWrite]) -> list[KeptWrite]:
    """Puts a write after all that had been acknowledged when it was taken, and after its table's earlier versions.

    A keyed table would refuse it behind a later one. So it counts as acknowledged no later than any of those.
    """
    earliest: dict[int, float] = {}
    placed = []
    for write in sorted(writes, key=KeptWrite.landing)[::-1]:
        table = table_id(write.name.get("generation"))
        later = earliest.get(table, math.inf)
        earliest[table] = min(later, write.acknowledged) if later > write.taken else write.acknowledged
        placed.append((earliest[table], write))
    placed.reverse()
    return [write for _, write in sorted(placed, key=lambda pair: pair[0])]


def waves(writes: list[KeptWrite]) -> Iterator[list[KeptWrite]]:
    """Yields the writes in groups. A write is in a later group than all that had been acknowledged when it was taken."""
    wave: list[KeptWrite] = []
    first = float("inf")
    for write in _as_landed(writes):
        if write.taken >= first:
            yield wave
            wave, first = [], float("inf")
        wave.append(write)
        first = min(first, write.acknowledged)
    if wave:
        yield wave
