import contextlib
import http.server
import itertools
import threading

import pytest
import turntable
from turntable import envelope

ROWS = b'{"n":1}\n{"n":2}\n'
WHOLE = b"".join(len(piece).to_bytes(4, "big") + piece for piece in (ROWS[:3], ROWS[3:8], ROWS[8:], b""))


@contextlib.contextmanager
def proxy(answer):
    """Ends each answer properly, wherever the node's broke off, and sends it a byte at a time."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            assert envelope.TYPE in self.headers["Accept"]
            self.send_response_only(200)
            self.send_header("Content-Type", f"{envelope.TYPE}; charset=utf-8")  # as nginx's charset_types makes it
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            self.wfile.write(b"".join(b"1\r\n%c\r\n" % byte for byte in answer) + b"0\r\n\r\n")

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        with turntable.Client(f"http://127.0.0.1:{server.server_port}", "token", retry_for=0.01) as db:
            yield db
        server.shutdown()


def test_no_part_of_an_envelope_passes_for_the_whole():
    for length in range(len(WHOLE)):
        with proxy(WHOLE[:length]) as db, pytest.raises(turntable.Unavailable, match="broke off"):
            db.rejects("scans")


def test_a_follower_gets_each_row_at_once_from_a_proxy_that_sends_no_chunks():
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(200)
            self.send_header("Content-Type", envelope.TYPE)
            self.end_headers()
            self.wfile.write(WHOLE[:-4])
            held_back.append(not followed.wait(20))

    followed, held_back = threading.Event(), []
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        with turntable.Client(f"http://127.0.0.1:{server.server_port}", "token", try_timeout=60) as db:
            assert list(itertools.islice(db.follow("scans", after=1, generation="1"), 2)) == [{"n": 1}, {"n": 2}]
        assert not any(held_back)
        followed.set()
        server.shutdown()


def test_a_follower_gets_lines_that_span_pieces_and_no_part_of_one():
    with proxy(WHOLE) as db:
        assert list(itertools.islice(db.follow("scans", after=1, generation="1"), 2)) == [{"n": 1}, {"n": 2}]
    with proxy(WHOLE[:-5]) as db:
        rows = db.follow("scans", after=1, generation="1")
        assert next(rows) == {"n": 1}
        with pytest.raises(turntable.Unavailable):
            next(rows)
