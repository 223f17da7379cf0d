"""An HTTP client that records each request and its answer, and never retries."""

import http.client
import json
import time
import urllib.parse
import zlib
from dataclasses import dataclass, field

PATIENCE = 45  # Longer than any fault, so that a slow answer is recorded rather than lost.
COLUMNS = [
    {"name": "body", "type": "string", "required": True},
    {"name": "line", "type": "int", "required": True},
    {"name": "big", "type": "long"},
    {"name": "filler", "type": "string"},
]


@dataclass(frozen=True)
class Write:
    """A body and its name. `body` is unique, and every value of every row follows from it."""

    table: str
    body: str
    rows: int
    key: str | None = None  # As the history shows it.
    by_producer: bool = False

    def headers(self):
        if self.by_producer:
            producer, sequence = self.key.split("/")
            return {"Turntable-Producer": producer, "Turntable-Sequence": sequence}
        return {"Idempotency-Key": self.key} if self.key else {}


def row_of(body, line):
    digest = zlib.crc32(f"{body}:{line}".encode())
    filler = f"{digest:x}é" * (400 if body.startswith("large") else 2)
    return {"body": body, "line": line, "big": 2**63 - 1 - digest, "filler": filler if line % 5 != 3 else None}


def summarise(lines):
    """Folds rows into runs of [body, first line, count, version or None], and counts the damaged ones."""
    runs, damaged = [], 0
    for text in lines:
        row = json.loads(text)
        body, line, version = row["body"], row["line"], row.pop("_turntable_version", None)
        expected = row_of(body, line)
        damaged += any(row.get(column) != expected.get(column) for column in row.keys() | expected.keys())
        if runs and runs[-1] == [body, line - runs[-1][2], runs[-1][2], version]:
            runs[-1][2] += 1
        else:
            runs.append([body, line, 1, version])
    return {"runs": runs, "damaged": damaged}


@dataclass
class Answer:
    """status is HTTP's, "unsent" (no connection) or "lost" (no whole answer)."""

    status: int | str
    headers: dict = field(default_factory=dict)
    content: bytes = b""

    def json(self):
        try:
            return json.loads(self.content)
        except ValueError:
            return {"unreadable": repr(self.content[:200])}


class Client:
    def __init__(self, cluster, record):
        self.cluster, self.record = cluster, record

    def send(self, node, method, path, body=None, headers=None, patience=PATIENCE, receive=http.client.HTTPResponse.read):
        """Makes one request on a connection of its own, without recording it. A header of None is left out."""
        part = self.cluster.parts.get(node)
        if not part:  # An added node is gone once `up` has started afresh.
            return Answer("unsent")
        connection = http.client.HTTPConnection(part["url"].removeprefix("http://"), timeout=patience)
        headers = {"Authorization": f"Bearer {self.cluster.token}", **(headers or {})}
        try:
            connection.connect()
        except OSError:
            return Answer("unsent")
        try:
            try:
                connection.request(method, path, body, {k: v for k, v in headers.items() if v is not None})
            except ConnectionError:
                pass  # A node may refuse a large body before it has all arrived.
            response = connection.getresponse()
            content = receive(response) if response.status == 200 else response.read()
            return Answer(response.status, {k.lower(): v for k, v in response.getheaders()}, content)
        except (OSError, http.client.HTTPException):
            return Answer("lost")
        finally:
            connection.close()

    def _call(self, op, node, path, fields, parse, method="GET", **options):
        start = self.record.now()
        answer = self.send(node, method, path, **options)
        fields = {"node": node, "start": start, "end": self.record.now(), "status": answer.status, **fields}
        if answer.status in (200, 201):
            try:
                fields.update(parse(answer))
            except (ValueError, KeyError, TypeError) as error:
                self.record.require(False, "answers", f"{path} on {node} is well formed: {error!r}")
                fields["status"] = "lost"
        elif isinstance(answer.status, int):
            fields.update(
                problem=answer.json(), type=answer.headers.get("content-type"), retry_after=answer.headers.get("retry-after")
            )
        return self.record.add(op, **fields)

    def write(self, node, write, patience=PATIENCE, probe=False):
        body = "".join(json.dumps(row_of(write.body, line)) + "\n" for line in range(write.rows)).encode()
        return self._call(
            "write", node, f"/v1/tables/{write.table}/rows", {**vars(write), "probe": probe}, lambda a: {"ack": a.json()},
            "POST", body=body, headers={"Content-Type": "application/x-ndjson", **write.headers()}, patience=patience,
        )

    def read(self, node, table, final=False, dawdle=0, **query):
        """dawdle is how long to leave the stream unread once it has begun."""
        def receive(response):
            time.sleep(dawdle)
            return response.read()

        def parse(answer):
            return {"version": int(answer.headers["turntable-version"]), **summarise(answer.content.splitlines())}

        path = f"/v1/tables/{table}/rows?{urllib.parse.urlencode(query)}"
        return self._call("read", node, path, {"table": table, "query": query, "final": final}, parse, receive=receive)

    def follow(self, node, table, after, seconds):
        """Follows a table for a while. What came before the last mark is recorded as a read of that version."""
        def receive(response):
            lines, deadline = [], time.monotonic() + seconds
            while time.monotonic() < deadline and (line := response.readline()).endswith(b"\n"):
                lines.append(line)
            return lines

        def parse(answer):
            rows, marked, version = [], 0, after
            for line in answer.content:
                if b"_turntable_mark" in line:
                    marked, version = len(rows), json.loads(line)["_turntable_mark"]
                else:
                    rows.append(line)
            return {"version": version, "query": {"after": after, "version": version}, **summarise(rows[:marked])}

        path = f"/v1/tables/{table}/rows?follow=true&marks=true&after={after}"
        return self._call("read", node, path, {"table": table, "follow": True}, parse, receive=receive, patience=5)

    def history(self, node, table, final=False, **query):
        path = f"/v1/tables/{table}/versions?{urllib.parse.urlencode(query)}"
        return self._call(
            "history", node, path, {"table": table, "query": query, "final": final},
            lambda a: {"versions": [json.loads(line) for line in a.content.splitlines()]},
        )

    def describe(self, node, table):
        return self._call(
            "describe", node, f"/v1/tables/{table}", {"table": table}, lambda a: {k: a.json()[k] for k in ("version", "rows")}
        )

    def iceberg(self, node, table):
        def parse(answer):
            metadata = answer.json()["metadata"]
            current = [s for s in metadata.get("snapshots", []) if s["snapshot-id"] == metadata.get("current-snapshot-id")]
            return {"rows": int(current[0]["summary"]["total-records"]) if current else 0}

        return self._call("iceberg", node, f"/iceberg/v1/namespaces/default/tables/{table}", {"table": table}, parse)

    def create(self, node, table):
        body = json.dumps({"columns": COLUMNS})
        return self._call("define", node, f"/v1/tables/{table}", {"table": table}, lambda _: {}, "PUT", body=body)

    def add_column(self, node, table, name):
        body = json.dumps({"name": name, "type": "string"})
        return self._call("define", node, f"/v1/tables/{table}/columns", {"table": table}, lambda _: {}, "POST", body=body)

    def ready(self, node):
        return self._call("ready", node, "/readyz", {}, lambda _: {})

    def members(self, node):
        part = self.cluster.parts[node]
        return self._call("members", node, "/v1/cluster", {"name": part["name"], "pid": part["pid"]}, Answer.json)

    def metric(self, node, name, label=""):
        """Returns the sum of the metric's series that contain label, or None if there is none."""
        lines = self.send(node, "GET", "/metrics").content.decode().splitlines()
        values = [float(line.split()[-1]) for line in lines if line.startswith((name + " ", name + "{")) and label in line]
        return sum(values) if values else None
