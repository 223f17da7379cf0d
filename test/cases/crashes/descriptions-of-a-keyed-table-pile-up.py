# takes: 170
"""A description counts the keys of a table with up to a million rows. "If the node is busy or can't count them within 2 s, it sets
`rows_at_most`" (docs/reference/tables.md). "No input crashes a node" (docs/guarantees.md).

The count goes on after those 2 s, but its place is given back. On a table that keeps changing, clients that only describe it, and wait for
every answer, so leave ever more counts behind. The node outgrows its memory. As many readers do no harm. No part fails."""
import hashlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, expect, main

KEYS, CLIENTS = 800_000, 28


def key(number):
    return hashlib.sha256(str(number).encode()).hexdigest()


def update(cluster):
    return cluster.append("stock", [{"id": key(random.randrange(KEYS)), "count": 1} for _ in range(50)])


def load(cluster, seconds, path):
    end = time.monotonic() + seconds

    def repeat(request):
        while time.monotonic() < end:
            request()
            time.sleep(random.uniform(0, 0.04))

    def ask():
        time.sleep(random.uniform(0, 0.5))
        cluster.call("GET", path, timeout=90)

    with ThreadPoolExecutor(CLIENTS + 4) as pool:
        list(pool.map(repeat, [lambda: update(cluster)] * 4 + [ask] * CLIENTS))
    update(cluster)
    began = time.monotonic()
    status, peak = cluster.call("GET", "/v1/tables/stock/rows?limit=1").status, cluster.peak_mib(cluster.nodes[0])
    print(f"after {path}, a read got {status} in {time.monotonic() - began:.1f} s, and the node's peak was {peak} MiB")
    return status, peak


def case():
    os.environ["GOMAXPROCS"] = "2"
    cluster = Cluster("--nodes 1")
    cluster.call("PUT", "/v1/tables/stock", {"columns": [{"name": "id", "type": "string", "required": True}, {"name": "count", "type": "int"}], "key": ["id"]}).ok()
    for first in range(0, KEYS, 200_000):
        cluster.append("stock", "id\n" + "\n".join(map(key, range(first, first + 200_000))), headers={"Content-Type": "text/csv"}).ok()
    update(cluster).ok()
    time.sleep(40)

    status, peak = load(cluster, 20, "/v1/tables/stock/rows?limit=1")
    assert status == 200 and peak <= 1024
    status, peak = load(cluster, 60, "/v1/tables/stock")
    expect(status == 200 and peak <= 1024, f"after the descriptions had all been answered, a read got {status or 'no answer'}, and a node of 1 GiB had taken {peak} MiB")


main(case)
