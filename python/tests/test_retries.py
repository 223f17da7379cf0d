"""Answers that a real cluster gives too rarely to test."""

import contextlib
import http.server
import json
import threading
import time

import pytest

import turntable


@pytest.fixture
def scripted():
    """Returns a client, the (status, outcome) to answer with, the last for ever, and the (time, key) seen."""
    answers, seen = [], []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            status, outcome = answers[min(len(seen), len(answers) - 1)]
            seen.append((time.monotonic(), self.headers["Idempotency-Key"]))
            self.send_response(status)
            self.send_header("Content-Type", "application/problem+json")
            self.send_header("Retry-After", "1" if status == 429 else "0")
            self.end_headers()
            body = {"outcome": outcome, "table": "t", "version": 1, "rows": 1, "duplicate": False}
            self.wfile.write(json.dumps(body).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield turntable.Client(f"http://127.0.0.1:{server.server_port}", "token", retry_for=2), answers, seen
        server.shutdown()


def test_retry_after_is_honoured_and_the_name_kept(scripted):
    db, answers, seen = scripted
    answers += [(429, "not_written"), (200, None)]
    db.append("t", {"n": 1})
    (first, key), (second, same_key) = seen
    assert second - first >= 1 and key and key == same_key


@pytest.mark.parametrize(
    "script, error",
    [
        ([(503, "not_written")], turntable.Unavailable),
        ([(503, "not_written"), (400, "not_written")], turntable.Refused),
        ([(504, "unknown"), (503, "not_written")], turntable.OutcomeUnknown),
        ([(502, None), (401, "not_written")], turntable.OutcomeUnknown),
    ],
)
def test_a_failure_is_unknown_if_any_try_may_have_landed(scripted, script, error):
    db, answers, _ = scripted
    answers += script
    with pytest.raises(error):
        db.append("t", {"n": 1})


def test_a_delete_may_take_longer_than_retry_for():
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_DELETE(self):
            time.sleep(0.5)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"table": "t", "version": 1, "rows": 7, "duplicate": false}')

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        db = turntable.Client(f"http://127.0.0.1:{server.server_port}", "token", try_timeout=0.2, retry_for=0.1)
        assert db.delete("t", "n.eq.1", generation="1.0").rows == 7
        server.shutdown()


@contextlib.contextmanager
def behind(post, **options):
    handler = type("Handler", (http.server.BaseHTTPRequestHandler,), {"do_POST": post})
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield turntable.Client(f"http://127.0.0.1:{server.server_port}", "token", **options)
        server.shutdown()


def test_a_proxys_refusal_says_nothing_of_the_outcome():
    def post(request):
        request.rfile.read(int(request.headers["Content-Length"]))
        request.send_error(408)

    with behind(post) as db, pytest.raises(turntable.OutcomeUnknown):
        db.append("t", {"n": 1})


def test_an_upload_may_take_longer_than_try_timeout():
    def post(request):
        left = int(request.headers["Content-Length"])
        for _ in range(40):  # 6 s for the first 20 MiB, and the rest is more than the sockets hold
            left -= len(request.rfile.read(512 << 10))
            time.sleep(0.15)
        request.rfile.read(left)
        request.send_response(200)
        request.end_headers()
        request.wfile.write(b'{"table": "t", "version": 1, "rows": 1, "duplicate": false}')

    with behind(post, try_timeout=5, retry_for=0) as db:
        assert db.append("t", {"s": "x" * (64 << 20)}).rows == 1
