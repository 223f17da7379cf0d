# takes: 40
"""A request that gets 429 must succeed some time. Single tokens are made at a steady rate, as when depots enrol, on a catalog that is 50 ms away.
An array of two tokens is sent again and again for 30 s, and must be made. With CONTROL=1 the steady requests only list tokens."""
import concurrent.futures
import itertools
import json
import os
import threading
import time

from harness import Cluster, expect, main

RATE = 100


def case():
    c, pool, statuses = Cluster("--nodes 2 --catalog-latency 50ms"), concurrent.futures.ThreadPoolExecutor(200), []

    def enrol(n):
        if os.environ.get("CONTROL"):
            statuses.append(c.call("GET", "/v1/tokens").status)
        else:
            statuses.append(c.call("POST", "/v1/tokens", {"name": f"depot-{n}", "right": "append"}).status)

    def stream():
        for n in itertools.count():
            pool.submit(enrol, n)
            time.sleep(1 / RATE)
    threading.Thread(target=stream, daemon=True).start()
    time.sleep(2)
    began, array = time.monotonic(), json.dumps([{"name": f"north-{n}", "right": "append"} for n in range(2)])
    while (reply := c.call("POST", "/v1/tokens", array, node=1)).status == 429 and time.monotonic() - began < 30:
        time.sleep(1)
    expect(reply.status != 429, f"{statuses.count(201)} single tokens of {len(statuses)} were made, and the array still gets {reply.text}")
    reply.ok()
    return f"the array was made after {time.monotonic() - began:.1f} s"


main(case)
