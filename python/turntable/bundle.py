"""The writes that share one POST /v1/writes."""

import concurrent.futures
import dataclasses
import json
import time
from typing import TYPE_CHECKING, Any

from .encode import NDJSON, as_json
from .errors import OutcomeUnknown, Refused, TurntableError, Unavailable
from .nodes import _Passing, failure_of
from .receipt import Receipt, receipt_of
from .resend import RESENDABLE

if TYPE_CHECKING:
    from .client import Client


@dataclasses.dataclass(eq=False)
class Pending:
    """A write that a Writer has taken."""

    table: str
    body: bytes
    name: dict[str, Any]  # with the generation that it is sent to
    made_up: bool
    future: concurrent.futures.Future[Receipt] = dataclasses.field(default_factory=concurrent.futures.Future)
    repeat: bool = False  # its caller gave the generation
    may_land: bool = False
    epoch: int = 0  # see Client._fresh_epoch
    taken: float = 0
    acknowledged: float = 0

    def acknowledge(self, receipt: Receipt) -> None:
        """Notes the time first, since a future wakes its waiters before it calls back."""
        self.acknowledged = time.monotonic()
        self.future.set_result(receipt)

    def section(self) -> bytes:
        heading = {"table": str(self.table)} | {part: value.decode() if part == "generation" and isinstance(value, bytes) else str(value) for part, value in self.name.items()}
        return as_json({"_turntable_write": heading}) + b"\n" + self.body


class Bundle:
    """A write leaves it when it gets a final answer, and the rest are sent again."""

    def __init__(self, client: "Client", writes: list[Pending], resendable: bool = False) -> None:
        self._client, self._writes = client, writes
        self._headers = {"Content-Type": NDJSON, **(RESENDABLE if resendable else {})}
        self._anew: list[Pending] = []  # are to be sent to their table's next generation

    def send(self) -> None:
        """Ends every write."""
        everyone = self._writes
        try:
            for _ in self._client._nodes.restarts():
                self._tie()
                if self._writes:
                    self._post()
                self._writes, self._anew = self._anew, []
                if not self._writes:
                    return
        except Exception as error:  # noqa: BLE001 - a future raises it
            for write in everyone:
                if not write.future.done():
                    write.future.set_exception(error if isinstance(error, Unavailable) else OutcomeUnknown(write.name, error))

    def _tie(self) -> None:
        """Gives each write its generation. All were taken before it asks, so they can share the answers."""
        answers: dict[tuple[str, bool], Any] = {}
        outage, tied = None, []
        for write in self._writes:
            write.repeat, write.may_land = "generation" in write.name, False
            question = write.table, write.made_up
            if not write.repeat and question not in answers:
                try:
                    answers[question] = outage or self._client._generation_to_write(*question)
                except Unavailable as error:
                    answers[question] = outage = error  # or else each table would take retry_for in turn
                except Exception as error:  # noqa: BLE001 - a future raises it
                    answers[question] = error
            answer = write.name.get("generation") or answers[question]
            if isinstance(answer, Exception):
                write.future.set_exception(answer)
            else:
                write.name.update({"generation": answer} if answer else {})
                tied.append(write)
        self._writes = tied

    def _post(self) -> None:
        try:
            self._client._nodes.request("POST", "/v1/writes", self._headers, bundle=self)
        except TurntableError as error:
            for write in self._writes:
                self._fail(write, error)

    def _fail(self, write: Pending, error: TurntableError) -> None:
        if write.may_land:
            cause, error = error, OutcomeUnknown(write.name, error)
            error.__cause__ = cause
        if self._client._goes_anew(write.table, error, write.repeat, write.name.get("generation")):
            write.name.pop("generation", None)
            self._anew.append(write)
        else:
            write.future.set_exception(error)

    def body(self) -> bytes:
        """Returns that of the next attempt."""
        return b"".join(write.section() for write in self._writes)

    def doubt(self) -> None:
        """Notes that a whole attempt has failed, and may yet land."""
        for write in self._writes:
            write.may_land = True

    def take(self, answer: bytes) -> None:
        """Reads the 200 to an attempt. It raises _Passing if some writes are worth another."""
        try:
            lines = [json.loads(line) for line in answer.splitlines()]
            answered = [(write, line, line["status"]) for write, line in zip(self._writes, lines, strict=True)]
        except (ValueError, KeyError, TypeError) as error:
            self.doubt()
            raise _Passing(f"the answer does not have one line for each write: {error}", may_land=True) from error
        self._writes, passing = [], []
        for write, line, status in answered:
            if status == 200:
                write.acknowledge(receipt_of(line))
                continue
            failure = failure_of(status, line, str(line.get("retry_after", "")))
            write.may_land = write.may_land or failure.may_land
            if isinstance(failure, Refused):
                self._fail(write, failure)
            else:
                self._writes.append(write)
                passing.append(failure)
        if passing:  # Each write has noted its own outcome.
            longest = max(passing, key=lambda failure: failure.rest)
            raise _Passing(str(longest), may_land=False, rest=longest.rest, code=longest.code)
