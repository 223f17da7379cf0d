"""docs/security.md: a quota "limits what a token writes to the whole cluster", through whichever door. Only a DELETE does not count.

The node itself lists its requests: in /openapi.json, in each Iceberg endpoint's configuration, and in Kafka's ApiVersions. Each is sent by a new token with a quota
of one byte a second, so the wait for that token's next write is what it was charged. Each carries a mark wherever a client can choose the text.
A request has stored something if its mark is then on any disk, or if its repeats keep adding objects or versions. A new request needs an example here."""
import base64
import json
import os
import re
import struct

from _durability_parts import await_checkpoint, keys
from _ingest_kafka import _string, batch
from _kafka_wire import Reader, Wire
from harness import Cluster, expect, main, wait_until

REPEATS = 6
BASES = ["/iceberg", "/iceberg/rw", "/iceberg/history", "/iceberg/published"]
# The control: these must be seen to store something.
STORING = {"POST /v1/tables/{table}/rows", "POST /v1/writes", "PUT /v1/tables/{table}/load-notes/{name}", "PUT /v1/tables/{table}", "POST /v1/tokens",
           "PUT /v1/topics/{name}", "POST /iceberg/rw/v1/namespaces", "POST /iceberg/rw/v1/namespaces/{namespace}/tables/{table}", "Produce", "OffsetCommit", "SyncGroup",
           "CreateTopics", "AlterConfigs", "IncrementalAlterConfigs"}


def http_example(c, route, mark):
    """Returns the names in the path, and the body. The first admin token makes what the request needs, without the mark."""
    def table():
        c.create(name := f"t{os.urandom(6).hex()}")
        return name

    def made(method, path, body):
        c.call(method, path.format(name := f"n{os.urandom(6).hex()}"), json.dumps(body).replace("NAME", name)).ok()
        return name

    def dropped():
        c.call("DELETE", f"/v1/tables/{(name := table())}").ok()
        return name

    def named(name):
        return {"namespace": ["default"], "name": name}

    column, updates = {"name": mark, "type": "long"}, {"updates": [{"action": "set-properties", "updates": {"comment": mark}}]}
    schema = {"type": "struct", "fields": [{"id": 1, "required": False, **column}]}
    examples = {
        "POST /v1/tables/{table}/rows": lambda: ({"table": "busy"}, [{"val": mark}]),
        "POST /v1/writes": lambda: ({}, [{"_turntable_write": {"table": "busy", "key": mark}}, {"val": mark}]),
        "PUT /v1/tables/{table}/load-notes/{name}": lambda: ({"name": mark}, {"note": mark}),
        "GET /v1/tables/{table}/load-notes/{name}": lambda: ({"name": "known"}, None),
        "PUT /v1/tables/{table}": lambda: ({"table": mark}, {"columns": [column]}),
        "PATCH /v1/tables/{table}": lambda: ({"table": table()}, {"name": mark}),
        "POST /v1/tables/{table}/undrop": lambda: ({"table": dropped()}, {"name": mark}),
        "POST /v1/tables/{table}/columns": lambda: ({"table": table()}, column),
        "PATCH /v1/tables/{table}/columns/{column}": lambda: ({"table": table()}, {"name": mark}),
        "POST /v1/cluster/finish-upgrade": lambda: ({}, None),
        "PUT /v1/cluster/groups": lambda: ({}, {"groups": 4}),
        "POST /v1/tokens": lambda: ({}, {"name": mark, "right": "read"}),
        "PUT /v1/topics/{name}": lambda: ({"name": mark}, {"table": "busy"}),
        "GET /v1/topics/{name}": lambda: ({"name": "known"}, None),
        "POST /namespaces": lambda: ({}, {"namespace": [mark]}),
        "POST /namespaces/{namespace}/properties": lambda: (
            {"namespace": made("POST", "/iceberg/rw/v1/namespaces", {"namespace": ["NAME"]})}, {"updates": {"comment": mark}}),
        "POST /namespaces/{namespace}/tables": lambda: ({}, {"name": mark, "schema": schema}),
        "POST /tables/rename": lambda: ({}, {"source": named(table()), "destination": named(mark)}),
        "POST /namespaces/{namespace}/tables/{table}": lambda: ({"table": table()}, updates),
        "POST /namespaces/{namespace}/tables/{table}/metrics": lambda: ({}, {
            "report-type": "scan-report", "table-name": mark, "snapshot-id": 1, "filter": {"type": "eq", "term": "val", "value": mark}}),
        "POST /transactions/commit": lambda: ({}, {"table-changes": [{"identifier": named(table()), **updates}]}),
    }
    example = examples.get(re.sub(r"/iceberg[a-z/]*?/v1", "", route))
    expect(example or route.split()[0] in ("GET", "HEAD", "OPTIONS"), f"{route} has no example")
    return example() if example else ({}, None)


def send_http(c, route, token, mark):
    (method, path), (names, body) = route.split(), http_example(c, route, mark)
    headers = {"Idempotency-Key": mark} if route.endswith("/rows") and body else {"User-Agent": mark}
    if "/iceberg" in route:  # as Java's client, of whose loads a node keeps most
        given = c.call("GET", "/iceberg/rw/v1/config", headers=(headers := {"X-Client-Version": "Apache Iceberg 1.10.0"})).ok().json()["overrides"]
        headers |= {name.removeprefix("header."): mark for name in given}
    reply = c.call(method, path.format_map({"namespace": "default", "table": "scans", "column": "val", "producer": mark, **names}), body, token=token, headers=headers)
    assert 200 <= reply.status < 300 or "quota" in reply.text, (route, reply.status, reply.text)


def http_routes(c):
    described = c.call("GET", "/openapi.json").ok().json()["paths"]
    routes = [f"{method.upper()} {path}" for path, methods in described.items() for method in methods if method != "parameters" and "/iceberg" not in path]
    for base in BASES:
        endpoints = c.call("GET", f"{base}/v1/config").ok().json()["endpoints"]
        routes += [f"GET {base}/v1/config", *(endpoint.replace("/v1/{prefix}", f"{base}/v1") for endpoint in endpoints)]
    return routes


def one(item):
    return struct.pack(">i", 1) + item


def sized(data):
    return struct.pack(">i", len(data)) + data


def join(wire, group, data):
    """Returns the group, its generation and the member, as later requests begin."""
    subscription = struct.pack(">h", 0) + one(_string("scans")) + sized(data.encode())
    r = Reader(wire.ask(11, 0, _string(group) + struct.pack(">i", 300_000) + _string("") + _string("consumer") + one(_string("range") + sized(subscription))))
    code, generation = r.get("hi")
    assert code == 0, code
    return _string(group) + struct.pack(">i", generation) + _string([r.span(r.get("h")) for _ in range(3)][2].decode())


def commit(wire, group, note):
    offset = one(_string("scans") + one(struct.pack(">iq", 0, 0) + _string(note)))
    return wire.ask(8, 2, _string(group) + struct.pack(">i", -1) + _string("") + struct.pack(">q", -1) + offset)[-2:] == b"\0\0"


def kafka_examples(admin):
    """Maps each key to its name, and to what sends it with a connection and a mark."""
    def member():
        return join(admin, os.urandom(6).hex(), "")

    def sync(wire, mark):
        joined = member()
        assert wire.ask(14, 0, joined + one(joined[18:] + sized(mark.encode())))[:2] == b"\0\0"

    def group():
        name = os.urandom(6).hex()
        assert commit(admin, name, "")
        return _string(name)

    wait, none, throttled = struct.pack(">i", 30_000), struct.pack(">i", 0), _string("leader.replication.throttled.replicas")

    def create(wire, name):
        assert wire.ask(19, 0, one(_string(name) + struct.pack(">ih", 1, 1) + none + none) + wait)[-2:] == b"\0\0"
        return _string(name)

    def topic():
        return create(admin, os.urandom(6).hex())

    first = one(_string("scans") + one(struct.pack(">i", 0)))
    return {
        0: ("Produce", lambda wire, mark: wire.send("busy", batch([{"val": mark}]), timeout=30)),
        1: ("Fetch", lambda wire, mark: (wire.fetch("scans", {0: 0}, wait=0), wire.fetch(mark, {0: 0}, wait=0))),
        2: ("ListOffsets", lambda wire, mark: (wire.offsets("scans", -1), wire.offsets(mark, -1))),
        3: ("Metadata", lambda wire, mark: wire.ask(3, 4, one(_string(mark)) + b"\1")),
        8: ("OffsetCommit", lambda wire, mark: commit(wire, mark, mark)),
        9: ("OffsetFetch", lambda wire, mark: wire.ask(9, 1, _string(mark) + first)),
        10: ("FindCoordinator", lambda wire, mark: wire.ask(10, 0, _string(mark))),
        11: ("JoinGroup", lambda wire, mark: join(wire, mark, mark)),
        12: ("Heartbeat", lambda wire, _: wire.ask(12, 0, member())),
        13: ("LeaveGroup", lambda wire, _: wire.ask(13, 0, (joined := member())[:14] + joined[18:])),
        14: ("SyncGroup", sync),
        15: ("DescribeGroups", lambda wire, mark: wire.ask(15, 0, one(_string(mark)))),
        16: ("ListGroups", lambda wire, _: wire.ask(16, 0, b"")),
        17: ("SASLHandshake", lambda *_: None),  # Every connection begins with this one and with SASLAuthenticate.
        18: ("ApiVersions", lambda wire, _: wire.ask(18, 0, b"")),
        19: ("CreateTopics", create),
        20: ("DeleteTopics", lambda wire, mark: wire.ask(20, 0, struct.pack(">i", 2) + topic() + _string(mark) + wait)),
        21: ("DeleteRecords", lambda wire, mark: [wire.ask(21, 0, one(name + one(struct.pack(">iq", 0, -1))) + wait) for name in (topic(), _string(mark))]),
        22: ("InitProducerID", lambda wire, _: wire.new_id()),
        32: ("DescribeConfigs", lambda wire, mark: wire.ask(32, 0, struct.pack(">i", 2) + b"\2" + topic() + one(_string(mark)) + b"\2" + _string(mark) + none)),
        33: ("AlterConfigs", lambda wire, mark: wire.ask(33, 0, one(b"\2" + topic() + one(throttled + _string(mark))) + b"\0")),
        36: ("SASLAuthenticate", lambda *_: None),
        37: ("CreatePartitions", lambda wire, mark: [wire.ask(37, 0, one(name + struct.pack(">ii", 2, -1)) + wait + b"\0") for name in (topic(), _string(mark))]),
        42: ("DeleteGroups", lambda wire, mark: wire.ask(42, 0, struct.pack(">i", 2) + group() + _string(mark))),
        44: ("IncrementalAlterConfigs", lambda wire, mark: wire.ask(44, 0, one(b"\2" + topic() + one(throttled + b"\0" + _string(mark))) + b"\0")),
        47: ("OffsetDelete", lambda wire, mark: (wire.ask(47, 0, group() + first), wire.ask(47, 0, group() + one(_string(mark) + one(bytes(4)))))),
    }


class Trial:
    def __init__(self, c):
        self.c, self.marks, self.charged, self.grows = c, {}, {}, set()

    def stock(self):
        return {*keys(self.c, "tables/1/"), *(v["version"] for v in self.c.versions("scans"))}

    def run(self, name, send, repeats):
        token, self.marks[name] = self.c.new_token(f"token-{len(self.marks)}", "admin", quota={"bytes_per_second": 1}), []
        added, before = [], self.stock()
        for _ in range(repeats):
            self.marks[name].append(mark := f"m{os.urandom(8).hex()}")
            send(token, mark)
            added.append((after := self.stock()) - before)
            before = after
        if repeats > 1 and all(added):
            self.grows.add(name)
            print(name, "has added", added)
        probe = self.c.append("busy", [{"id": 1}], token=token)
        assert probe.status in (200, 429), probe.text
        self.charged[name] = int(probe.headers["Retry-After"]) if probe.status == 429 else 0

    def storing(self):
        stored = json.dumps([self.c.rows(name) for name in ("busy", "turntable.consumer_groups")]).encode()  # Their packs may be compressed.
        self.c.pause(*self.c.parts)
        stored += b"".join(file.read_bytes().rstrip(b"\0") for file in self.c.directory.rglob("*") if file.is_file() and file.parent.name != "logs")

        def found(mark):
            return mark.encode() in stored or base64.b64encode(mark[:15].encode()) in stored

        return self.grows | {name for name, marks in self.marks.items() if any(map(found, marks))}


def connect(c, token):
    admin, c.token = c.token, token
    wire, c.token = Wire(c), admin
    return wire


def case():
    c = Cluster("--nodes 1", epoch_length="2s")
    c.create("scans"), c.create("busy")
    c.append("scans", [{"id": 1}]).ok()
    c.call("PUT", "/v1/tables/scans/load-notes/known", {"note": "a"}).ok()
    c.call("PUT", "/v1/topics/known", {"table": "busy"}).ok()
    c.call("PATCH", "/v1/tables/scans", {"publish": {"every": "4s", "keep": "1h"}}).ok()
    await_checkpoint(c, "scans", 60)
    admin, trial, writer = Wire(c), Trial(c), c.new_token("writer", "write")
    assert wait_until(lambda: commit(admin, "first", "") and c.call("GET", "/iceberg/published/v1/namespaces/default/tables/scans").status == 200, 60)

    for route in http_routes(c):
        if route.startswith("DELETE "):
            status = c.call("DELETE", re.sub("{.*?}", "scans", route.split()[1]), token=writer).status
            expect(status == 403, f"{route} is not charged, so only an admin may send it. A writer got {status}")
        else:
            trial.run(route, lambda token, mark, route=route: send_http(c, route, token, mark), REPEATS)
    offered, examples = Reader(admin.ask(18, 0, b"")), kafka_examples(admin)
    for key in [offered.get("hhh")[0] for _ in range(offered.get("hi")[1])]:
        expect(key in examples, f"Kafka's request {key} has no example")
        name, send = examples[key]
        trial.run(name, lambda token, mark, send=send: send(connect(c, token), mark), 1)

    storing = trial.storing()
    print({name: trial.charged[name] for name in sorted(storing)})
    assert storing >= STORING, STORING - storing
    free = sorted(name for name in storing if trial.charged[name] < 10)
    expect(not free, f"these requests store something, and are not charged: {free}")


main(case)
