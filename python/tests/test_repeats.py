"""A call lands once, and a late copy of it changes nothing."""

import http.server
import json
import threading
import uuid

import pytest
import urllib3

import turntable


@pytest.fixture
def link(directory):
    """A client behind a proxy. link.late() delivers a copy of its last change, and link.instead loses the next one's answer.

    Each of link.before is called ahead of one change.
    """
    cluster = json.loads((directory / "cluster.json").read_text())
    node = next(p["url"] for p in cluster["processes"] if p["role"] == "node")

    class Handler(http.server.BaseHTTPRequestHandler):
        def serve(self):
            body, method, url, headers = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.command, node + self.path, dict(self.headers)

            def deliver():
                return urllib3.request(method, url, headers=headers, body=body or None, retries=False, timeout=60)

            if method not in ("GET", "OPTIONS"):
                if client.before:
                    client.before.pop()()
                client.late, instead, client.instead = deliver, client.instead, None
                if instead:
                    instead(deliver)
                    return self.send_error(502)
            answer = deliver()
            self.send_response(answer.status)
            for name, value in answer.headers.items():
                if name.startswith("Turntable-") or name == "Content-Type":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(answer.data)

        do_GET = do_OPTIONS = do_PUT = do_POST = do_PATCH = do_DELETE = serve

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        with turntable.Client(f"http://127.0.0.1:{server.server_port}", cluster["token"], try_timeout=60) as client:
            client.instead, client.before = None, []
            yield client
        server.shutdown()


COLUMNS = {"id": "long", "at": "timestamptz"}


@pytest.fixture
def t(db):
    name = "t" + uuid.uuid4().hex
    db.create_table(name, COLUMNS)
    return name


def rotate(db, t):
    db.rename_table(t, "t" + uuid.uuid4().hex)
    db.create_table(t, COLUMNS)


def replace(db, t):
    db.drop_table(t)
    db.create_table(t, COLUMNS)


@pytest.mark.parametrize(
    "change, undo",
    [
        (lambda db, t: db.create_table(t, COLUMNS), lambda db, t: db.drop_table(t)),
        (lambda db, t: (db.drop_table(t), db.undrop_table(t)), lambda db, t: db.drop_table(t)),
        (lambda db, t: db.add_column(t, "note", "string"), lambda db, t: db.drop_column(t, "note")),
        (lambda db, t: db.set_retention(t, "at", "1h"), lambda db, t: db.set_retention(t, None)),
        (lambda db, t: db.create_token(t), lambda db, t: db.revoke_token(t)),
        (lambda db, t: (db.create_token(t), db.revoke_token(t)), lambda db, t: db.create_token(t)),
    ],
    ids=["create", "undrop", "add_column", "retention", "create_token", "revoke_token"],
)
def test_a_late_copy_undoes_nothing(db, link, t, change, undo):
    change(link, t)
    undo(db, t)
    assert link.late().status in (404, 409)
    if t in [token["name"] for token in db.tokens()]:
        db.revoke_token(t)


@pytest.mark.parametrize("pass_on", [rotate, replace])
@pytest.mark.parametrize("landed", [True, False])
@pytest.mark.parametrize("name", [{}, {"producer": "depot", "sequence": 1}])
def test_a_retry_lands_in_one_table(db, link, t, pass_on, landed, name):
    link.instead = lambda deliver: (landed and deliver(), pass_on(db, t))
    receipt = link.append(t, {"id": 1}, **name)
    assert (receipt.duplicate, receipt.former, db.describe(t)["rows"]) == (landed, landed, 0 if landed else 1)


def test_a_producer_that_starts_again_is_never_told_of_a_duplicate(db, link, t):
    for pass_on in replace, rotate, replace:
        assert not link.append(t, {"id": 1}, producer="depot", sequence=1).duplicate
        assert db.describe(t)["rows"] == 1
        pass_on(db, t)
    link.instead = lambda deliver: deliver()
    receipt = link.append(t, {"id": 1}, producer="depot", sequence=1)  # It repeats only its own lost attempt.
    assert (receipt.duplicate, receipt.former, db.describe(t)["rows"]) == (True, False, 1)


@pytest.mark.parametrize("sequence, former", [(1, False), (2, True)])
def test_the_repeat_of_an_unknown_outcome_is_told_from_an_earlier_call(db, link, t, sequence, former):
    link.append(t, {"id": 1}, producer="depot", sequence=1)
    if not former:
        replace(db, t)
    link.instead, link._nodes._retry_for = lambda deliver: deliver(), 0
    with pytest.raises(turntable.OutcomeUnknown) as unknown:
        link.append(t, {"id": 1}, producer="depot", sequence=sequence)
    if former:
        replace(db, t)
    receipt = db.append(t, {"id": 1}, **unknown.value.name)
    assert (receipt.duplicate, receipt.former, db.describe(t)["rows"]) == (True, former, 0 if former else 1)


def test_a_write_is_new_although_another_client_made_the_same_in_the_former_table(db, link, t):
    link.append(t, {"id": 1}, producer="depot", sequence=1)
    db.append(t, {"id": 1}, producer="depot", sequence=2)
    replace(db, t)
    link.instead = lambda deliver: deliver()
    receipt = link.append(t, {"id": 1}, producer="depot", sequence=2)
    assert (receipt.former, db.describe(t)["rows"]) == (False, 1)


def test_the_repeat_of_that_unknown_outcome_lands_in_the_new_table(db, link, t):
    link.append(t, {"id": 1}, producer="depot", sequence=1)
    db.append(t, {"id": 1}, producer="depot", sequence=2)
    replace(db, t)
    link.instead = lambda deliver: deliver()
    try:
        link.append(t, {"id": 1}, producer="depot", sequence=2)
    except turntable.OutcomeUnknown as unknown:
        link.append(t, {"id": 1}, **unknown.name)
    assert db.describe(t)["rows"] == 1


@pytest.mark.parametrize("call", [lambda db, t: db.append(t, {"id": 1}), lambda db, t: db.add_column(t, "note", "string")], ids=["append", "add_column"])
def test_a_call_that_is_overtaken_again_and_again_sees_no_conflict(db, link, t, call):
    link.before = [lambda: (db.add_column(t, "other", "int"), db.drop_column(t, "other"))] * 20
    call(link, t)
    assert not link.before


def test_undrop_takes_the_table_that_was_dropped_last(db, t):
    db.append(t, {"id": 1})
    db.rename_table(t, t + "_")
    db.create_table(t, COLUMNS)
    db.drop_table(t)
    db.rename_table(t + "_", t)
    db.drop_table(t)
    assert db.undrop_table(t)["rows"] == 1
