# takes: 70
"""docs/reference/storage.md: a pack goes "about 6 minutes after the upload, once checkpointed". Another store than the bundled one reaches its quota
under steady writes. It then takes only empty objects until something is deleted. Most of it is packs, whose rows are mostly checkpointed.
The load stops, so garbage collection must make room, and writes must go on. Short epochs only save time. With CONTROL=1 the load stops 2 s before the quota is reached.
On a busy machine no pack may be garbage yet at that moment."""
import concurrent.futures
import itertools
import math
import os
import re
import threading
import time
import urllib.parse

from _durability_parts import Proxy, start, stop
from harness import Cluster, expect, main, wait_until

TABLES = [f"t{n}" for n in range(30)]


def case():
    c, sizes, quota, lock = Cluster("--nodes 1", epoch_length="1s"), {}, math.inf, threading.Lock()

    def keep_quota(request):
        key = urllib.parse.unquote(request.path).removeprefix("/turntable/")
        with lock:
            if request.command == "PUT" and request.body and sum(sizes.values()) >= quota:
                request.send_response_only(507)
                request.send_header("Content-Length", 0)
                request.send_header("Connection", "close")
                request.end_headers()
                raise ConnectionError
            if request.command == "PUT":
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

    def append():
        n = next(numbers)
        return c.append(TABLES[n % len(TABLES)], [{"id": n, "val": os.urandom(2000).hex()}], key=f"key-{n}")

    def depot():
        while not ended.wait(0.1):
            append()

    def packs():
        with lock:
            return {key: size for key, size in sizes.items() if key.startswith("packs/") and size}
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        for _ in range(8):
            pool.submit(depot)
        time.sleep(12)
        if os.environ.get("CONTROL"):
            ended.set()
        time.sleep(2)
        with lock:
            quota = sum(sizes.values())
        before = packs()
        time.sleep(2)
        ended.set()
    went_on = wait_until(lambda: all(append().status == 200 for _ in range(30)), 48, 2)
    expect(went_on, f"48 epochs after the load (four times a pack's life), packs of the epochs {sorted({int(key.split('/')[1], 16) for key in packs()})} still take "
                    f"{sum(packs().values()) / quota:.0%} of the quota, {len(before.keys() - packs().keys())} of {len(before)} have gone, and a write gets {append().status}")


main(case)
