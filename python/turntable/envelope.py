"""Answers that mark their own end, so that no proxy can make a part look whole.

An envelope has pieces, each after its length in four bytes, and then a length of zero.
"""

import io
from collections.abc import Iterable, Iterator, Mapping

import urllib3

TYPE = "application/vnd.turntable.envelope"
_LENGTH_BYTES = 4
_PART_BYTES = 1 << 16


def asking(headers: Mapping[str, str]) -> dict[str, str]:
    """Returns the headers with a request for an envelope, which the routes that stream heed."""
    return {**headers, "Accept": f"{headers.get('Accept', '*/*')}, {TYPE}"}


def opened(response: urllib3.BaseHTTPResponse) -> urllib3.BaseHTTPResponse:
    """Reads a response to its end, and returns one whose data is the content."""
    if not _is_envelope(response):
        _ = response.data
        return response
    content, headers = io.BytesIO(), response.headers.copy()
    content.writelines(_content(response))
    content.seek(0)
    headers.discard("Content-Length")
    headers.discard("Content-Encoding")
    return urllib3.HTTPResponse(content, headers, response.status)


def lines(response: urllib3.BaseHTTPResponse) -> Iterator[bytes]:
    """Yields each whole line of the content as it arrives."""
    begun: list[bytes] = []
    for part in _content(response):
        *ends, rest = part.split(b"\n")
        for end in ends:
            yield b"".join((*begun, end))
            begun = []
        begun.append(rest)


def _is_envelope(response: urllib3.BaseHTTPResponse) -> bool:
    return response.headers.get("Content-Type", "").startswith(TYPE)  # A proxy may have added a charset.


def _content(response: urllib3.BaseHTTPResponse) -> Iterator[bytes]:
    # Without chunks, stream() waits for a full buffer, and so would hold a follower's rows back.
    parts = response.stream(decode_content=True) if response.chunked else iter(lambda: response.read1(_PART_BYTES, decode_content=True), b"")
    return _pieces(parts) if _is_envelope(response) else parts


def _pieces(parts: Iterable[bytes]) -> Iterator[bytes]:
    left, length, whole = 0, b"", False
    for part in parts:
        at = 0
        while at < len(part) and not whole:
            taken = part[at : at + (left or _LENGTH_BYTES - len(length))]
            at += len(taken)
            if left:
                left -= len(taken)
                yield taken
            elif len(length := length + taken) == _LENGTH_BYTES:
                left, length = int.from_bytes(length, "big"), b""
                whole = left == 0
    if not whole:
        raise urllib3.exceptions.ProtocolError("the answer broke off before its end")
