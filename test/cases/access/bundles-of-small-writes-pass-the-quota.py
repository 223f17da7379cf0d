"""docs/security.md: a quota holds "to within a factor of two", and "bodies of writes count as they are sent". At /v1/writes only the rows are charged, and not the
line that names each write, although that name is stored. So a token that bundles small writes, as the clients' writers do, sends many times its quota.

The control sends requests of the same size with one write each."""
import json
import time
import uuid

from harness import Cluster, expect, main

RATE, SECONDS = 10_000, 10


def write(rows):
    return json.dumps({"_turntable_write": {"table": "scans", "key": uuid.uuid4().hex}}) + "\n" + '{"id":1}\n' * rows


def accepted(c, name, writes, rows):
    token, total, until = c.new_token(name, "append", quota={"bytes_per_second": RATE}), 0, time.monotonic() + SECONDS
    while time.monotonic() < until:
        body = "".join(write(rows) for _ in range(writes))
        reply = c.call("POST", "/v1/writes", body, token=token, headers={"Content-Type": "application/x-ndjson"})
        total += len(body) // writes * sum("version" in line for line in reply.lines())
    return total


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    allowed = 2 * RATE * (SECONDS + 5)
    assert accepted(c, "depot", 1, 2000) <= allowed
    total = accepted(c, "gateway", 200, 1)
    expect(total <= allowed, f"in {SECONDS} s a token with a quota of {RATE} bytes a second had {total} bytes accepted")


main(case)
