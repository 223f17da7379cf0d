"""Depots keep sending through three nodes while a store that is not the bundled one reaches its quota."""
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
from harness import Cluster, expect, wait_until

TABLES = [f"t{n}" for n in range(30)]


def play(epoch: int, warm_up: int, patience: int) -> None:
    """Its arguments are in seconds."""
    c, quota, lock = Cluster(epoch_length=f"{epoch}s"), math.inf, threading.Lock()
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
        time.sleep(warm_up)
        loaded = wait_until(lambda: len(told) >= 500, 60)
        with lock:
            quota = sum(sizes.values())
        before = packs()
        gone = wait_until(lambda: not before & packs(), patience)
        enough = len(told) + 200
        went_on = gone and wait_until(lambda: len(told) >= enough, patience)
        ended.set()
    assert loaded
    missing = set(told) - {row["id"] for table in TABLES for row in c.rows(table)}
    expect(not missing, f"the acknowledged ids {sorted(missing)} are missing")
    expect(gone, f"after {patience // epoch} epochs the full store still has {len(before & packs())} of its {len(before)} packs")
    expect(went_on, f"the old packs have gone, but only {len(told) + 200 - enough} writes were acknowledged in {patience // epoch} epochs")
