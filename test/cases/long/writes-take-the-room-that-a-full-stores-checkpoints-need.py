# takes: 45
# seconds: 450
"""A stall for good. Another store than the bundled one reaches its quota, and the depots keep sending through three nodes. Most of it is packs.
The store refuses each object that does not fit. Whatever room is made must go to checkpoints, and not to new packs, or no old pack can ever go.
Then writes must go on, and none that was acknowledged may be missing. Short epochs only save time, and must stay well above the time that this store takes to answer."""
import concurrent.futures
import itertools
import math
import os
import re
import threading
import time
import urllib.parse
from typing import Any

from _durability_parts import Proxy, start, stop
from harness import Cluster, expect, main, wait_until

TABLES = [f"t{n}" for n in range(30)]


def case() -> None:
    c, quota, lock = Cluster(epoch_length="3s"), math.inf, threading.Lock()
    sizes: dict[str, int] = {}

    def keep_quota(request: Any) -> None:
        key = urllib.parse.unquote(request.path).removeprefix("/turntable/")
        with lock:
            if request.command == "PUT":
                if request.body and sum(sizes.values()) + len(request.body) > quota:
                    request.refuse(507)
                sizes[key] = len(request.body)
            elif request.command in ("DELETE", "POST"):
                for gone in [key, *re.findall("<Key>(.*?)</Key>", request.body.decode())]:
                    sizes.pop(gone, None)
    for table in TABLES:
        c.create(table)
    stop(c)
    Proxy(c, keep_quota)
    start(c)
    numbers, ended = itertools.count(), threading.Event()
    told: list[int] = []

    def depot() -> None:
        while not ended.wait(0.1):
            n = next(numbers)
            if c.append(TABLES[n % len(TABLES)], [{"id": n, "val": os.urandom(2000).hex()}], key=f"key-{n}", node=n // len(TABLES)).status == 200:
                told.append(n)

    def packs() -> set[str]:
        with lock:
            return {key for key, size in sizes.items() if key.startswith("packs/") and size}
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        for _ in range(8):
            pool.submit(depot)
        time.sleep(15)
        loaded = wait_until(lambda: len(told) >= 100, 120)
        with lock:
            quota = sum(sizes.values())
        before = packs()
        gone = wait_until(lambda: not before & packs(), 120)
        enough = len(told) + 30
        went_on = gone and wait_until(lambda: len(told) >= enough, 120)
        ended.set()
    assert loaded
    expect(gone, f"after 40 epochs the full store still has {len(before & packs())} of its {len(before)} packs")
    expect(went_on, f"the old packs have gone, but only {len(told) + 30 - enough} writes were acknowledged in 40 epochs")
    missing = set(told) - {row["id"] for table in TABLES for row in c.rows(table)}
    expect(not missing, f"the acknowledged ids {sorted(missing)} are missing")


main(case)
