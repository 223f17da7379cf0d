"""The details of the HTTP API, checked on a cluster without faults. Each request goes to the next node."""

import gzip
import itertools
import json
import socket
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

MAX_BODY = 16 << 20
TEXT = [{"name": "text", "type": "string", "required": True}, {"name": "number", "type": "long"}]
METRICS = (
    "writes_total", "swaps_total", "swap_refusals_total", "peer_messages_sent_total", "store_requests_total",
    "evictions_total", "open_claims",
)
# By type: values as written and as read back, in rising order, and then values that must be refused.
VALUES = {
    "boolean": ([(False, False), (True, True)], [1, "true"]),
    "int": ([(-(2**31),) * 2, (0, 0), (1.0, 1), ("7", 7), (2**31 - 1,) * 2], [2**31, 1.5, "007", "1.000", str(2**31)]),
    "long": ([(n, n) for n in (-(2**63), 2**53, 2**53 + 1, 2**63 - 1)], [2**63, 1.5]),
    "float": ([(n, n) for n in (-0.25, 0.0, 0.1, 3e38)], [1e39, "NaN"]),
    "double": ([(n, n) for n in (-1.7976931348623157e308, 5e-324, 0.1)], ["1"]),
    "decimal(38,2)": ([("-" + "9" * 36 + ".99",) * 2, ("-.5", "-0.50"), (1, "1.00"), ("1.25E+1", "12.50")], ["0.001", 0.001, "1" + "0" * 36]),
    "decimal(9,2)": ([("-1.01", "-1.01"), ("0", "0.00"), ("9999999.99",) * 2], ["10000000"]),
    "date": ([(d, d) for d in ("0000-01-01", "1969-12-31", "9999-12-31")], ["2026-02-29"]),
    "timestamp": (
        [("1969-12-31T23:59:59.9999999Z", "1969-12-31T23:59:59.999999"), ("9999-12-31 23:59:59.25", "9999-12-31T23:59:59.250000")],
        ["2026-03-31T08:15:00+01:00"],
    ),
    "timestamptz": (
        [("0001-01-01T00:00:00Z", "0001-01-01T00:00:00.000000Z"), ("2026-03-31T08:15:00.25+01:00", "2026-03-31T07:15:00.250000Z")],
        ["2026-03-31T08:15:00"],
    ),
    "string": ([(s, s) for s in ("", "\0\n\"", "a.b,c", "x" * 70 + "a", "x" * 70 + "b", "\uffff", "\U0001f69a")], [7, "\ud800"]),
    "uuid": (
        [("079c3e09-677c-4bbd-a479-3f349cb785e7",) * 2, ("F79C3E09-677C-4BBD-A479-3F349CB785E7", "f79c3e09-677c-4bbd-a479-3f349cb785e7")],
        ["f79c3e09677c4bbda4793f349cb785e7"],
    ),
    "binary": ([(b, b) for b in ("", "AA==", "/+8=")], ["_-8=", "AA"]),
}
COMPARISONS = {"eq": int.__eq__, "ne": int.__ne__, "lt": int.__lt__, "le": int.__le__, "gt": int.__gt__, "ge": int.__ge__}


def ndjson(*rows):
    return "".join(json.dumps(row) + "\n" for row in rows).encode()


def key(name):
    return {"Idempotency-Key": name}


def sequence(producer, number):
    return {"Turntable-Producer": producer, "Turntable-Sequence": str(number)}


class Contract:
    def __init__(self, client):
        self.client = client
        self._nodes = itertools.cycle(client.cluster.names())

    def send(self, method, path, body=None, headers=None):
        return self.client.send(next(self._nodes), method, path, body, headers)

    def create(self, table, columns=TEXT):
        return self.send("PUT", f"/v1/tables/{table}", json.dumps({"columns": columns}))

    def write(self, table, body, headers=None):
        return self.send("POST", f"/v1/tables/{table}/rows", body, {"Content-Type": "application/x-ndjson", **(headers or {})})

    def lines(self, table, resource="rows", **query):
        answer = self.send("GET", f"/v1/tables/{table}/{resource}?{urllib.parse.urlencode(query, doseq=True)}")
        return [json.loads(line) for line in answer.content.splitlines()]

    def equal(self, got, expected, what):
        self.client.record.require(got == expected, "api", f"{what}: expected {expected!r:.200}, got {got!r:.200}")

    def refused(self, answer, status, what, **fields):
        got = answer.status, answer.headers.get("content-type"), {name: answer.json().get(name) for name in fields}
        self.equal(got, (status, "application/problem+json", fields), what)

    def lands(self, table, text, headers, what, duplicate=False):
        answer = self.write(table, ndjson({"text": text}), headers)
        self.equal((answer.status, answer.json().get("duplicate")), (200, duplicate), what)

    def tables(self):
        with ThreadPoolExecutor(8) as pool:
            statuses = sorted(answer.status for answer in pool.map(self.create, ["api_raced"] * 8))
        self.equal(statuses, [200] * 7 + [201], "racing creations")
        self.refused(self.create("api_raced", TEXT[:1]), 409, "other columns", code="table_exists")
        described = self.send("GET", "/v1/tables/api_raced").json()
        self.equal((described["name"], described["version"], described["rows"]), ("api_raced", 0, 0), "a new table")
        self.equal(self.lines("api_raced") + self.lines("api_raced", "versions"), [], "a new table's rows and history")
        self.equal("api_raced" in [t["name"] for t in self.send("GET", "/v1/tables").json()["tables"]], True, "it is listed")
        self.equal(self.create("a" * 63).status, 201, "the longest name")
        for name in ("a" * 64, "Upper", "1st", "a-b", "a%2Fb", "a%0A"):
            self.refused(self.create(name), 400, f"the table name {name}")
        for columns in ([], TEXT + TEXT, [{"name": "a", "type": "varchar"}], [{"name": "_turntable_version", "type": "long"}]):
            self.refused(self.create("api_never", columns), 400, f"the columns {columns}")

    def bad_requests(self):
        self.create("api_bad")
        good = ndjson({"text": "good"})
        for what, status, body, headers in (
            ("no token", 401, good, {"Authorization": None}),
            ("a wrong token", 401, good, {"Authorization": "Bearer wrong"}),
            ("a form", 415, good, {"Content-Type": "application/x-www-form-urlencoded"}),
            ("no rows", 400, b"\n", {}),
            ("half a row", 400, good + b'{"text":', {}),
            ("an unknown column", 400, ndjson({"text": "a", "other": 1}), {}),
            ("a column twice", 400, b'{"text":"a","text":"b"}', {}),
            ("a long key", 400, good, key("k" * 129)),
            ("an empty key", 400, good, key("")),
            ("a key that is not ASCII", 400, good, key("é")),
            ("sequence 0", 400, good, sequence("p", 0)),
            ("sequence -1", 400, good, sequence("p", -1)),
            ("sequence 2**64+1", 400, good, sequence("p", 2**64 + 1)),
            ("a producer alone", 400, good, {"Turntable-Producer": "p"}),
            ("a sequence alone", 400, good, {"Turntable-Sequence": "1"}),
            ("a byte too many", 413, good.ljust(MAX_BODY + 1, b"\n"), {}),
            ("too many once unzipped", 413, gzip.compress(good.ljust(MAX_BODY + 1, b"\n")), {"Content-Encoding": "gzip"}),
            ("gzip without its end", 400, gzip.compress(good * 9)[:-8], {"Content-Encoding": "gzip"}),
        ):
            self.refused(self.write("api_bad", body, headers), status, what, outcome="not_written")
        self.refused(self.write("api_absent", good), 404, "no such table", outcome="not_written")
        detail = self.write("api_bad", good + b"\n" + ndjson({"text": "a", "number": "007"})).json()["detail"]
        self.equal("line 3" in detail and "number" in detail, True, f"{detail} names the line and the column")
        self.send_part_of_a_body("api_bad", good)
        self.equal(self.lines("api_bad"), [], "the rows of refused writes")
        for query in ("version=99", "version=-1", "limit=x", "where=text.like.a", "where=other.eq.1", "columns=other", "wher=a"):
            self.refused(self.send("GET", f"/v1/tables/api_bad/rows?{query}"), 400, query)
        for path in ("/v1/tables", "/v1/cluster", "/v1/tables/api_bad/rows", "/v1/tables/api_bad/versions", "/iceberg/v1/config"):
            self.equal(self.send("GET", path, headers={"Authorization": None}).status, 401, f"{path} without a token")

    def send_part_of_a_body(self, table, rows):
        cluster = self.client.cluster
        url = urllib.parse.urlsplit(cluster.parts["node-1"]["url"])
        head = f"POST /v1/tables/{table}/rows HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {cluster.token}\r\n"
        for framing in ("Content-Length: 999\r\n\r\n", f"Transfer-Encoding: chunked\r\n\r\n{len(rows):x}\r\n"):
            with socket.create_connection((url.hostname, url.port), timeout=45) as connection:
                connection.sendall((head + framing).encode() + rows + b"\r\n")
                connection.shutdown(socket.SHUT_WR)
                self.equal(connection.recv(12), b"HTTP/1.1 400", "a body that stops between two rows")

    def names(self):
        self.create("api_names")
        self.create("api_other")
        for headers in self.distinct_names():
            self.lands("api_names", str(headers), headers, f"the first write named {headers}")
        self.lands("api_other", "other", key("p/1"), "the same key in another table")
        zipped = self.write("api_other", gzip.compress(ndjson({"text": "other"})), {**key("p/1"), "Content-Encoding": "gzip"})
        self.equal(zipped.json().get("duplicate"), True, "a repeat, compressed")
        self.write("api_other", b"{", key("corrected"))
        self.lands("api_other", "corrected", key("corrected"), "a name whose first body was refused")

    @staticmethod
    def distinct_names():
        """Names that a careless encoding would confuse."""
        return [
            key("p/1"), sequence("p", 1), sequence("p/1", 1), sequence("p", 11), sequence("p1", 1), sequence("P", 1),
            sequence("p", 2**63 - 1), sequence("p", 2**32 + 1), sequence("q" * 128, 2**63 - 1), key("k" * 128), key("k" * 127),
            key("p"), key("a b"), key('"\\%/../'),
        ]

    def names_of_unnamed_writes(self):
        """A client may use any key, even one that the node would have given to an unnamed write."""
        self.create("api_auto")
        body = ndjson({"text": "same"})
        self.client.send("node-1", "POST", "/v1/tables/api_auto/rows", body)
        stem, _, count = self.lines("api_auto", "versions")[0]["writes"][0]["key"].rpartition("-")
        if not count.isdigit():
            return  # They can't be foreseen.
        for number in range(int(count) + 1, int(count) + 41):
            self.write("api_auto", body, key(f"{stem}-{number}"))
        answer = self.client.send("node-1", "POST", "/v1/tables/api_auto/rows", body)
        self.equal((answer.status, answer.json().get("duplicate")), (200, False), f"an unnamed write after keys like {stem}-N")

    def largest_body(self):
        self.create("api_large")
        row = {"text": "x" * (MAX_BODY - len(ndjson({"text": "", "number": 1}))), "number": 1}
        self.equal(self.write("api_large", ndjson(row)).status, 200, "a body of exactly 16 MiB")
        self.equal(self.lines("api_large") == [row], True, "it is read back")

    def added_columns(self):
        self.create("api_grown")
        for number in range(6):
            self.lands("api_grown", "old", sequence("p", number + 1), "a write without the new column")
            added = self.send("POST", "/v1/tables/api_grown/columns", json.dumps({"name": f"c{number}", "type": "int"}))
            written = self.write("api_grown", ndjson({"text": "new", f"c{number}": 1}))
            self.equal((added.status, written.status), (201, 200), "a new column is known to the next node at once")
            self.lands("api_grown", "old", sequence("p", number + 1), "a repeat after a column was added", duplicate=True)
        self.equal(self.lines("api_grown", version=1), [{"text": "old", "number": None}], "the columns of version 1")

    def column_case(self):
        def add(name, kind="string"):
            return self.send("POST", "/v1/tables/api_case/columns", json.dumps({"name": name, "type": kind})).status

        def columns(*names):
            return [{"name": name, "type": "string"} for name in names]

        for names in (("a", "A"), ("parcelId", "other", "parcelID"), ("é", "É"), ("_Turntable_Version",)):
            self.refused(self.create("api_never", columns(*names)), 400, f"the columns {names}", code="invalid_request")
        self.equal(self.create("api_case", columns("Text")).status, 201, "a column with a capital")
        self.refused(self.create("api_case", columns("text")), 409, "the same table but for case", code="table_exists")
        self.equal((add("Text"), add("Added")), (200, 201), "a column that is there, and a new one")
        for name, kind in (("text", "string"), ("TEXT", "int"), ("added", "string"), ("_TURNTABLE_VERSION", "long")):
            self.equal(add(name, kind) in (400, 409), True, f"adding {name} is refused")
        kept = ["Text", "Added"]
        for number in range(5):
            rivals = [f"{stem}{number}" for stem in ("ab", "aB", "Ab", "AB")]
            with ThreadPoolExecutor(4) as pool:
                statuses = list(pool.map(add, rivals))
            self.equal(sorted(400 if s == 409 else s for s in statuses), [201, 400, 400, 400], f"racing additions of {rivals}")
            kept += [name for name, status in zip(rivals, statuses) if status == 201]
        self.equal(self.write("api_case", ndjson({"Text": "a"})).status, 200, "a write after refused columns")
        self.equal(self.lines("api_case"), [{**dict.fromkeys(kept), "Text": "a"}], "only accepted columns are there, as spelt")

    def write_values(self):
        for number, (kind, (good, bad)) in enumerate(VALUES.items()):
            table = f"api_type_{number}"
            self.create(table, [{"name": "v", "type": kind}])
            for written, _ in good:
                self.equal(self.write(table, ndjson({"v": written}, {})).status, 200, f"{kind} {written!r}")
            for value in bad:
                self.refused(self.write(table, ndjson({"v": value})), 400, f"{kind} {value!r}")

    def read_values(self):
        for number, (kind, (good, _)) in enumerate(VALUES.items()):
            table, values = f"api_type_{number}", [read for _, read in good]
            self.equal(self.lines(table), [{"v": v} for value in values for v in (value, None)], f"{kind} read back")
            for (operator, holds), (place, value) in itertools.product(COMPARISONS.items(), enumerate(values)):
                condition = f"v.{operator}.{value if isinstance(value, str) else json.dumps(value)}"
                expected = [{"v": other} for other_place, other in enumerate(values) if holds(other_place, place)]
                self.equal(self.lines(table, where=condition), expected, f"{kind} where {condition!r}")

    def queries(self):
        table = "api_type_1"  # Of ints: the least, a null, 0, a null, the greatest, a null.
        self.equal(self.lines(table, where=["v.ge.0", "v.le.0"]), [{"v": 0}], "two conditions")
        self.equal(self.lines(table, where="v.ge.0", limit=1), [{"v": 0}], "limit applies after where")
        self.equal(self.lines(table, limit=0), [], "limit=0")
        self.equal(self.lines(table, version=0), [], "version=0")
        self.equal(self.lines(table, after=2**40), [], "after the newest version")

    def remembered_names(self):
        for headers in self.distinct_names():
            self.lands("api_names", str(headers), headers, f"a repeat of {headers}", duplicate=True)
            self.refused(self.write("api_names", ndjson({"text": "?"}), headers), 422, f"{headers} reused", code="key_reused")

    def operating(self):
        for path in ("/healthz", "/readyz", "/metrics", "/openapi.json"):
            self.equal(self.send("GET", path, headers={"Authorization": None}).status, 200, f"{path} without a token")
        self.equal([m for m in METRICS if self.client.metric("node-1", f"turntable_{m}") is None], [], "missing metrics")

    def check_new(self):
        for check in (
            self.tables, self.bad_requests, self.names, self.names_of_unnamed_writes, self.remembered_names,
            self.largest_body, self.added_columns, self.column_case, self.write_values, self.read_values, self.queries,
            self.operating,
        ):
            check()

    def check_archived(self, keys_last):
        """Asks again, once the tables have had time for a checkpoint."""
        self.read_values()
        self.queries()
        if keys_last:
            self.remembered_names()
