"""130 depots with default clients, in Go and in Python, each of which writes once a second."""
import concurrent.futures
import os
import subprocess
import time

import turntable
from harness import Cluster, expect

SECONDS, FROZEN_AT, PYTHON_DEPOTS = 30, 5, 30


def python_depot(urls, token, depot, began):
    client, writes = turntable.Client(urls, token), []
    for n in range(depot, PYTHON_DEPOTS * SECONDS, PYTHON_DEPOTS):
        due = n / PYTHON_DEPOTS
        time.sleep(max(began + due - time.monotonic(), 0))
        client.append("t", [{"id": -1 - n}])
        writes.append((-1 - n, due, time.monotonic() - began - due))
    return writes


def depots_meet(c: Cluster, silent: list[str]) -> dict[str, list[tuple[float, ...]]]:
    """Freezes some parts under that load. Returns each language's writes: the id, when it was due, and how long it waited."""
    program = os.environ["TMPDIR"] + "/depots"
    subprocess.run(["go", "build", "-o", program, "./test/cases/parts/depots"], check=True)
    c.create("t")
    urls, pool = [c.url(name) for name in c.nodes], concurrent.futures.ThreadPoolExecutor(PYTHON_DEPOTS + 1)
    go = pool.submit(subprocess.run, [program, c.token, *urls], capture_output=True, text=True)
    python = [pool.submit(python_depot, urls, c.token, depot, time.monotonic()) for depot in range(PYTHON_DEPOTS)]
    time.sleep(FROZEN_AT)
    c.pause(*silent)
    expect(go.result().returncode == 0, f"a Go client gave up: {go.result().stderr}")
    writes = {"Go": [tuple(map(float, line.split())) for line in go.result().stdout.splitlines()],
              "Python": [write for depot in python for write in depot.result()]}
    sent = sorted(int(write[0]) for write in writes["Go"] + writes["Python"])
    expect(sorted(row["id"] for row in c.rows("t", node=next(n for n in c.nodes if n not in silent))) == sent, "acknowledged rows are lost or doubled")
    return writes
