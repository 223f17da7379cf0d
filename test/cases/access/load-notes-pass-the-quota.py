"""docs/security.md: a quota "limits what a token writes to the whole cluster", and holds "to within a factor of two". Only the files that engines
put into the store are excepted. But the notes of `load`, which any append token may PUT under names of its own choice, are not counted.
Each is an object of up to 16 KiB in the store, and stays for as long as the table."""
import base64
import concurrent.futures
import os
import time

from harness import Cluster, expect, main

RATE, SECONDS = 10_000, 10


def taken(send):
    """Returns the bytes that were accepted in SECONDS."""
    def sender(own):
        total, n, until = 0, 0, time.monotonic() + SECONDS
        while time.monotonic() < until:
            text, n = base64.b64encode(os.urandom(12_000)).decode(), n + 1
            total += len(text) * (200 <= send(f"{own}-{n}", text).status < 300)
        return total
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        return sum(pool.map(sender, range(4)))


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    depot = lambda name: c.new_token(name, "append", tables=["scans"], producer=name, quota={"bytes_per_second": RATE})
    allowed = 2 * RATE * (SECONDS + 5)
    token = depot("depot-1")
    rows = taken(lambda name, text: c.append("scans", [{"val": text}], token=token))
    assert rows <= allowed, rows
    token = depot("depot-2")
    notes = taken(lambda name, text: c.call("PUT", f"/v1/tables/scans/load-notes/{name}", {"note": text}, token=token))
    kept = len(c.call("GET", "/v1/tables/scans/load-notes/0-1", token=token).text)
    expect(notes <= allowed, f"in {SECONDS} s a token with a quota of {RATE} bytes a second stored {notes} bytes as notes (the first reads back with {kept}), against {rows} as rows")


main(case)
