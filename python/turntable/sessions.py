"""Resumes a TLS session at whichever node is connected to next, which spares both sides the certificate."""

import ssl
from typing import Any

from urllib3.util import create_urllib3_context


def resuming_context(ca_file: str | None) -> ssl.SSLContext:
    """Returns the TLS settings for one cluster. Only a node of the cluster that gave a session can resume it."""
    last: ssl.SSLSession | None = None

    class Resuming(ssl.SSLSocket):
        _has_read = False

        def do_handshake(self, block: bool = False) -> None:
            if last is not None:
                self.session = last
            super().do_handshake(block)

        def read(self, *args: Any, **kwargs: Any) -> Any:
            nonlocal last
            got = super().read(*args, **kwargs)
            if not self._has_read:  # In TLS 1.3 the ticket follows the handshake, ahead of the first answer.
                self._has_read, last = True, self.session
            return got

    context = create_urllib3_context()
    context.sslsocket_class = Resuming
    if ca_file is None:
        context.load_default_certs()
    return context
