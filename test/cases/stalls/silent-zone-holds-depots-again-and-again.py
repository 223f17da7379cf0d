# needs: python
# takes: 45
"""Promise 4, under load. Three of nine nodes freeze while 130 depots with default clients write once a second. The clients forgot a
silent node after 10 s, so about half of all writes waited 10 s for as long as the outage lasted. A depot may meet the silence once."""
import concurrent.futures
import os
import subprocess
import time

import turntable
from harness import Cluster, expect, main

SECONDS, FROZEN_AT, PYTHON_DEPOTS = 30, 5, 30


def python_depot(urls, token, depot, began):
    client, writes = turntable.Client(urls, token), []
    for n in range(depot, PYTHON_DEPOTS * SECONDS, PYTHON_DEPOTS):
        due = n / PYTHON_DEPOTS
        time.sleep(max(began + due - time.monotonic(), 0))
        client.append("t", [{"id": -1 - n}])
        writes.append((-1 - n, due, time.monotonic() - began - due))
    return writes


def case():
    program = os.environ["TMPDIR"] + "/depots"
    subprocess.run(["go", "build", "-o", program, "./test/cases/parts/depots"], check=True)
    c = Cluster("--nodes 9")
    c.create("t")
    urls, pool = [c.url(name) for name in c.nodes], concurrent.futures.ThreadPoolExecutor(PYTHON_DEPOTS + 1)
    go = pool.submit(subprocess.run, [program, c.token, *urls], capture_output=True, text=True)
    python = [pool.submit(python_depot, urls, c.token, depot, time.monotonic()) for depot in range(PYTHON_DEPOTS)]
    time.sleep(FROZEN_AT)
    c.pause(*c.nodes[:3])
    expect(go.result().returncode == 0, f"a Go client gave up: {go.result().stderr}")
    writes = {"Go": [tuple(map(float, line.split())) for line in go.result().stdout.splitlines()],
              "Python": [write for depot in python for write in depot.result()]}
    sent = sorted(int(write[0]) for write in writes["Go"] + writes["Python"])
    expect(sorted(row["id"] for row in c.rows("t", node=3)) == sent, "acknowledged rows are lost or doubled")
    told = []
    for name, own in writes.items():
        longest, later = max(wait for _, _, wait in own), [wait for _, due, wait in own if due > FROZEN_AT + 15]
        slow = sum(wait > 1 for wait in later)
        told.append(f"{name}: the longest wait was {longest:.1f} s, and {slow} of the last {len(later)} were over 1 s")
        expect(longest < 10 and slow < len(later) / 10, told[-1])
    return "; ".join(told)


main(case)
