"""Errors, sorted by what the caller does next."""


class TurntableError(Exception):
    """Any failure of a call. Only OutcomeUnknown leaves open whether rows were added."""


class Refused(TurntableError):
    """The request is wrong; correct it. The codes are listed in docs/api.md."""

    def __init__(self, status, code, detail):
        super().__init__(detail)
        self.status = status
        self.code = code


class Unavailable(TurntableError):
    """No node could serve the call in time; try again later."""


class OutcomeUnknown(TurntableError):
    """The write may have landed. Settle it with append(table, same_rows, **error.name)."""

    def __init__(self, name, cause):
        super().__init__(f"the write {name} may or may not have landed: {cause}")
        self.name = name
