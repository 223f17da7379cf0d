"""Errors, sorted by what the caller does next."""


class TurntableError(Exception):
    """Any failure of a call. Only after OutcomeUnknown and PartlyWritten may rows have been added or removed."""


class Refused(TurntableError):
    """The request is wrong; correct it. The codes are listed in docs/reference/api.md."""

    def __init__(self, status, code, detail):
        super().__init__(detail)
        self.status = status
        self.code = code
        self.may_land = False  # True if an attempt at the call got no answer from a node
        self._earlier_failure: str | None = None  # why the attempt before this one had to be repeated


class Unavailable(TurntableError):
    """No node could serve the call in time; try again later."""

    def __init__(self, detail: str, may_land: bool = False) -> None:
        super().__init__(detail)
        self.may_land = may_land  # True if an attempt at the call got no answer from a node


class OutcomeUnknown(TurntableError):
    """The write may have landed. Settle it with append(table, same_rows, **error.name), or likewise with delete."""

    def __init__(self, name, cause):
        super().__init__(f"the write {_shown(name)} may or may not have landed: {cause}")
        self.name = name


class ChangeUnknown(OutcomeUnknown):
    """A change to a table, a topic or a token may have landed, or may yet. Settle it with the same call, or one for what you want instead."""

    def __init__(self, cause: Exception) -> None:
        TurntableError.__init__(self, f"the outcome is unknown, and the change may still land: {cause}")
        self.name: dict[str, object] = {}


class PartlyWritten(TurntableError):
    """A large frame's first rows have landed, and then a piece was refused.

    Correct the frame from there on, and append(table, all_rows, **error.name) adds the rest.
    """

    def __init__(self, name, rows, refusal):
        super().__init__(f"the first {rows} rows of the write {_shown(name)} have landed; counting from there, {refusal}")
        self.name = name
        self.rows = rows
        self.code = refusal.code


class NotKept(TurntableError):
    """Writer.resend has sent what it could, but not every write that it was asked for. Look for the others' rows, and send those that are missing."""


def _shown(name: dict) -> dict:
    return {part: value for part, value in name.items() if part != "progress"}  # which is long, and says nothing to a reader
