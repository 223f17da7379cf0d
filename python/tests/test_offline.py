"""Runs the program of docs/offline.md as that page prints it, in processes of its own.

Each fault is set off by the request that it is to meet, so none depends on timing.
"""

import contextlib
import http.client
import http.server
import json
import os
import pathlib
import re
import signal
import socket
import sqlite3
import subprocess
import sys
import threading
import time
import urllib.parse

import pytest
import turntable
import urllib3
from conftest import running

PAGE = pathlib.Path(__file__).parents[2] / "docs" / "offline.md"
SEND = "import outbox, sys, turntable; outbox.send(turntable.Client(sys.argv[3:], sys.argv[1], retry_for=float(sys.argv[2])))"


class Device:
    def __init__(self, directory, token):
        self.directory, self.token, self.process = directory, token, None
        directory.mkdir()
        (program,) = re.findall(r"^```python\n(.*?)^```$", PAGE.read_text(), re.MULTILINE | re.DOTALL)
        (directory / "outbox.py").write_text(program)

    def add(self, *batches):
        code = "import json, outbox, sys\nfor rows in json.load(sys.stdin): outbox.add(rows)"
        subprocess.run([sys.executable, "-c", code], input=json.dumps(batches), text=True, cwd=self.directory, check=True)

    def send(self, urls, retry_for=120):
        """Returns how the process ended: "done", "killed", or the name of its exception."""
        self.process = subprocess.Popen([sys.executable, "-c", SEND, self.token, str(retry_for), *urls], cwd=self.directory, stderr=subprocess.PIPE, text=True)
        _, complaint = self.process.communicate()
        print(complaint)
        return {0: "done", -signal.SIGKILL: "killed"}.get(self.process.returncode) or re.findall(r"^[\w.]+\.(\w+): ", complaint, re.MULTILINE)[-1]

    def batches(self):
        """Returns the refusal, or None, of each batch that is in the outbox, by its number."""
        with contextlib.closing(sqlite3.connect(self.directory / "outbox.db")) as box:
            return dict(box.execute("SELECT number, refusal FROM batches"))


@contextlib.contextmanager
def link(url, cuts):
    """Passes requests on to a node. Before a write, and once it has landed, it hangs up if cuts("sent") or cuts("landed") says so."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body, is_write = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.command == "POST"
            if is_write and cuts("sent"):
                return
            with contextlib.suppress(ConnectionError), contextlib.closing(http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)) as node:
                node.request(self.command, self.path, body, dict(self.headers))
                answer = node.getresponse()
                text = answer.read()
                if is_write and answer.status == 200 and cuts("landed"):
                    return
                self.send_response_only(answer.status)
                for name, value in answer.getheaders():
                    if name.lower() not in ("transfer-encoding", "connection"):
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(text)

        do_GET = do_OPTIONS = do_POST

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


class Site:
    """A cluster with the table scans, and a device whose token may only append to that."""

    def __init__(self, cluster, directory):
        self.nodes = [p for p in cluster["processes"] if p["role"] == "node"]
        self.urls = [node["url"] for node in self.nodes]
        self.db = turntable.Client(self.urls, cluster["token"], retry_for=120)
        self.create()
        self.device = Device(directory / "device", self.new_token("device"))

    def create(self):
        self.db.create_table("scans", {"parcel": "string", "grams": "int"}, required=["parcel"])

    def new_token(self, name):
        return self.db.create_token(name, "append", tables=["scans"])

    def parcels(self, table="scans"):
        return self.db.read(table)["parcel"].to_pylist()

    def kill_the_device_once_a_batch_has_landed(self):
        def cuts(moment):
            if moment == "landed":
                self.device.process.kill()
            return moment == "landed"

        waiting = self.device.batches()
        with link(self.urls[0], cuts) as url:
            assert self.device.send([url]) == "killed"
        assert self.device.batches() == waiting


@pytest.fixture
def site(own_cluster, tmp_path):
    return Site(own_cluster, tmp_path)


def scans(*parcels):
    return [{"parcel": parcel, "grams": 80} for parcel in parcels]


def test_batches_wait_while_the_device_is_offline(site):
    site.device.add(scans("P1", "Zürich"), scans("P3"))
    with socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))  # It does not listen.
        assert site.device.send([f"http://127.0.0.1:{nobody.getsockname()[1]}"], retry_for=0.2) == "Unavailable"
    assert site.device.batches() == {1: None, 2: None}
    assert site.device.send(site.urls) == "done"
    assert site.device.batches() == {}

    # The same rows are new ones if an outbox that was empty adds them, or a new outbox does.
    other = Device(site.device.directory.with_name("other"), site.device.token)
    for device in site.device, other:
        device.add(scans("P1", "Zürich"))
        assert device.send(site.urls) == "done"
    assert site.parcels() == ["P1", "Zürich", "P3", "P1", "Zürich", "P1", "Zürich"]


def test_a_killed_device_comes_back_after_keys_are_forgotten(tmp_path, monkeypatch):
    monkeypatch.setenv("TURNTABLE_EPOCH_LENGTH", "200ms")
    with running(tmp_path) as cluster:
        site = Site(cluster, tmp_path)
        site.device.add(scans("P1", "P2"), scans("P3"))
        site.kill_the_device_once_a_batch_has_landed()
        assert site.parcels() == ["P1", "P2"]

        # The device stays away until a later write's key has been forgotten. That takes checkpoints, and so other writes.
        first, deadline = site.db.append("scans", scans("by key"), key="K"), time.monotonic() + 600
        while site.db.append("scans", scans("by key"), key="K").version == first.version:
            assert time.monotonic() < deadline, "the key is never forgotten"
            site.db.append("scans", scans("other"))
            time.sleep(0.5)

        assert site.device.send(site.urls) == "done"
        assert [parcel for parcel in site.parcels() if parcel != "other"] == ["P1", "P2", "by key", "by key", "P3"]
        assert site.device.batches() == {}


@pytest.mark.parametrize("when", ["sent", "landed"])
def test_a_node_dies_with_a_batch(site, when):
    alive = threading.Lock()  # Only the first node to take it is killed.

    def killing(node):
        def cuts(moment):
            if dies := moment == when and alive.acquire(blocking=False):
                os.kill(node["pid"], signal.SIGKILL)
            return dies

        return link(node["url"], cuts)

    site.device.add(scans("P1", "P2"), scans("P3"))
    with contextlib.ExitStack() as links:
        assert site.device.send([links.enter_context(killing(node)) for node in site.nodes]) == "done"
    assert alive.locked()
    assert site.parcels() == ["P1", "P2", "P3"]
    assert site.device.batches() == {}


def test_a_bad_batch_is_set_aside(site):
    site.device.add(scans("P1"), [*scans("P2"), {"parcel": "P3", "grams": "heavy"}], scans("P" * (17 << 20)), scans("P4"))
    for _ in range(2):
        assert site.device.send(site.urls) == "done"
        assert site.parcels() == ["P1", "P4"]
    refusals = site.device.batches()
    assert refusals.keys() == {2, 3} and all(refusals.values())
    assert 'line 2: column "grams"' in refusals[2]

    site.device.add(scans("P2", "P3"))
    assert site.device.send(site.urls) == "done"
    assert site.parcels() == ["P1", "P4", "P2", "P3"]


@pytest.mark.parametrize("row", ["no dict", {"grams": float("nan")}, {"parcel": "\ud800"}])
def test_what_the_client_could_not_send_never_blocks_the_outbox(tmp_path, row):
    device = Device(tmp_path / "device", token=None)
    with pytest.raises(subprocess.CalledProcessError):
        device.add(scans("P1"), [row])
    assert device.batches() == {1: None}


def test_a_landed_batch_is_not_called_bad_when_it_no_longer_fits(site):
    site.device.add(scans("P1"))
    site.kill_the_device_once_a_batch_has_landed()
    site.db.drop_column("scans", "grams")
    assert site.device.send(site.urls) == "done"
    assert site.device.batches() == {}, "whoever corrects this batch will double its rows"
    assert site.parcels() == ["P1"]


def test_batches_wait_for_a_token_and_for_their_table(site):
    site.device.add(scans("P1"), scans("P2"))
    site.kill_the_device_once_a_batch_has_landed()
    site.db.revoke_token("device")
    for url in site.urls:  # Each node learns of that by itself.
        deadline = time.monotonic() + 120
        while urllib3.request("GET", url + "/v1/tables", headers={"Authorization": f"Bearer {site.device.token}"}, retries=False, timeout=120).status != 401:
            assert time.monotonic() < deadline, "the token still works"
            time.sleep(0.1)
    assert site.device.send(site.urls) == "Refused"

    site.device.token = site.new_token("renewed")
    site.db.drop_table("scans")
    assert site.device.send(site.urls) == "Refused"
    assert site.device.batches() == {1: None, 2: None}

    site.db.undrop_table("scans")
    assert site.device.send(site.urls) == "done"
    assert site.parcels() == ["P1", "P2"]


def test_a_landed_batch_also_lands_in_a_table_that_takes_the_name(site):
    site.device.add(scans("P1"))
    site.kill_the_device_once_a_batch_has_landed()
    site.db.rename_table("scans", "former")
    site.create()
    site.device.token = site.new_token("renewed")
    assert site.device.send(site.urls) == "done"
    assert site.parcels("former") == site.parcels() == ["P1"]


def test_a_batch_lands_once_under_any_token_and_anothers_row_is_set_aside(site):
    plain, confined = site.device.token, site.db.create_token("heavy", "append", where={"column": "grams", "value": "80"})
    for url in site.urls:  # Each node hears of it.
        with pytest.raises(turntable.Refused):
            turntable.Client(url, confined).tables()
    for parcel, first, second in ("P1", plain, confined), ("P2", confined, plain):
        site.device.token = first
        site.device.add(scans(parcel))
        site.kill_the_device_once_a_batch_has_landed()
        site.device.token = second
        assert site.device.send(site.urls) == "done"
    site.device.token = confined
    site.device.add([{"parcel": "P3", "grams": 81}], scans("P4"))
    assert site.device.send(site.urls) == "done"
    assert site.parcels() == ["P1", "P2", "P4"]
    assert site.device.batches().keys() == {3}


def test_a_batch_that_a_proxy_finds_too_large_is_set_aside(tmp_path):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(413)

    device = Device(tmp_path / "device", "token")
    device.add(scans("P1"))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        ended = device.send([f"http://127.0.0.1:{server.server_port}"])
        server.shutdown()
    assert ended == "done" and "413" in device.batches()[1]
