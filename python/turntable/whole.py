"""Connections that fail if they end within an answer's headers. http.client would take that for a whole answer with an empty body."""

import contextlib
import http.client
import ssl
from typing import Any

import urllib3


class _WholeLines:
    def __init__(self, file: Any) -> None:
        self._file, self.close = file, file.close

    def readline(self, limit: int) -> bytes:
        line: bytes = self._file.readline(limit)
        if len(line) < limit and not line.endswith(b"\n"):
            raise http.client.RemoteDisconnected("the connection ended before the answer's headers did")
        return line


class _Response(http.client.HTTPResponse):
    fp: Any

    def begin(self) -> None:
        file, self.fp = self.fp, _WholeLines(self.fp)
        try:
            super().begin()
        finally:
            self.fp = self.fp and file  # None once it is closed


class _Connection(urllib3.connection.HTTPConnection):
    response_class = _Response


class _SecureConnection(urllib3.connection.HTTPSConnection):
    response_class = _Response

    def request(self, *args: Any, **named: Any) -> None:
        """A node may have refused the body, and hung up on the rest of it. So the answer is looked for all the same, as urllib3 does without TLS."""
        with contextlib.suppress(ssl.SSLEOFError, ssl.SSLZeroReturnError, ssl.SSLSyscallError):
            super().request(*args, **named)


class _Pool(urllib3.HTTPConnectionPool):
    ConnectionCls = _Connection


class _SecurePool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _SecureConnection


POOLS = {"http": _Pool, "https": _SecurePool}
