# takes: 120
"""A node of 1 GiB runs 32 reads at once, and "each read holds a few MiB" (docs/reference/limits.md). "No input crashes a node" (docs/guarantees.md).

A read of a keyed table first works out which rows are replaced, once for each version. That work goes on when the reader hangs up, but the
reader's place is given back. On a table that keeps changing, readers with a timeout that try again so leave ever more of it behind.
The node outgrows its memory, and the table can't be read until long after they have all gone. Patient readers do no harm. No part fails."""
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, expect, main, wait_until

KEYS, READERS = 4_000_000, 16


def update(cluster):
    return cluster.append("stock", [{"id": random.randrange(KEYS), "count": 1} for _ in range(100)])


def read(cluster, timeout):
    began = time.monotonic()
    return cluster.call("GET", "/v1/tables/stock/rows?limit=1", timeout=timeout).status, time.monotonic() - began


def load(cluster, seconds, timeout):
    end = time.monotonic() + seconds

    def repeat(request):
        while time.monotonic() < end:
            request()
            time.sleep(random.uniform(0, 0.04))

    with ThreadPoolExecutor(READERS + 1) as pool:
        list(pool.map(repeat, [lambda: update(cluster)] + [lambda: read(cluster, timeout)] * READERS))
    update(cluster)
    status, took = read(cluster, 40)
    peak = cluster.peak_mib(cluster.nodes[0])
    print(f"after readers with a timeout of {timeout} s, a read got {status} in {took:.1f} s, and the node's peak was {peak} MiB")
    return status, peak


def case():
    os.environ["GOMAXPROCS"] = "2"
    cluster = Cluster("--nodes 1")
    cluster.call("PUT", "/v1/tables/stock", {"columns": [{"name": "id", "type": "long", "required": True}, {"name": "count", "type": "int"}], "key": ["id"]}).ok()
    for first in range(0, KEYS, 1_000_000):
        cluster.append("stock", "id\n" + "\n".join(map(str, range(first, first + 1_000_000))), headers={"Content-Type": "text/csv"}).ok()
    update(cluster).ok()
    assert wait_until(lambda: cluster.call("GET", "/v1/tables/stock").ok().json()["rows"] == KEYS, 90, 1), "the table was not settled"

    status, peak = load(cluster, 20, timeout=60)
    assert status == 200 and peak <= 1024
    status, peak = load(cluster, 30, timeout=0.5)
    expect(status == 200 and peak <= 1024, f"after its readers had hung up, a read of the table got {status or 'no answer'}, and a node of 1 GiB had taken {peak} MiB")


main(case)
