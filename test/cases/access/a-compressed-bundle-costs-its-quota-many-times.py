"""docs/security.md: a quota holds "to within a factor of two", and "bodies of writes count as they are sent". At /v1/writes each write is charged
after the request has been decompressed. So a gateway that sends gzip there is refused far below its quota. The control sends the same bytes to …/rows."""
import gzip
import json
import time

from harness import Cluster, expect, main

RATE, SECONDS = 10_000, 10
ROWS = "".join(json.dumps({"id": i, "val": "scanned at the depot in harrowgate, and sent on to the next one"}) + "\n" for i in range(400))


def accepted(c, name, path, text):
    token, body = c.new_token(name, "append", quota={"bytes_per_second": RATE}), gzip.compress(text.encode())
    total, until = 0, time.monotonic() + SECONDS
    while time.monotonic() < until:
        reply = c.call("POST", path, body, token=token, headers={"Content-Type": "application/x-ndjson", "Content-Encoding": "gzip"})
        total += len(body) * (reply.status == 200 and "version" in reply.json())
    return total


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    least = RATE * SECONDS / 2
    assert accepted(c, "depot", "/v1/tables/scans/rows", ROWS) >= least
    total = accepted(c, "gateway", "/v1/writes", '{"_turntable_write":{"table":"scans"}}\n' + ROWS)
    expect(total >= least, f"in {SECONDS} s a token with a quota of {RATE} bytes a second could send only {total} bytes")


main(case)
