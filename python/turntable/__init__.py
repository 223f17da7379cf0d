"""A client for Turntable: dicts, pandas, Polars or Arrow in; Arrow out.

Every write is named before its first attempt, so the client can send it again, to any node,
whenever it is unsure, and the rows still land once.
"""

from .client import Client
from .errors import (
    ChangeUnknown,
    NotKept,
    OutcomeUnknown,
    PartlyWritten,
    Refused,
    TurntableError,
    Unavailable,
)
from .receipt import Receipt
from .resend import Resent
from .writer import Writer

__all__ = ["ChangeUnknown", "Client", "NotKept", "OutcomeUnknown", "PartlyWritten", "Receipt", "Refused", "Resent", "TurntableError", "Unavailable", "Writer"]
