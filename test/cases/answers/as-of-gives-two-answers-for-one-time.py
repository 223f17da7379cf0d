# fails: times have other rows now
"""docs/reference/api.md: `as_of` gives the newest version whose time is at or before it. Two reads as of one past time must agree, or one must be refused.
Writes go on beside them, on a store with S3's latency. With CONTROL=1 the time is 2 s old at the first read."""
import datetime
import os
import threading
import time

from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1 --store-profile s3")
    c.create("t")
    c.append("t", [{"id": 0}]).ok()
    time.sleep(2.5)
    ended = threading.Event()

    def write():
        while not ended.is_set():
            c.append("t", [{"id": 1}])

    for _ in range(4):
        threading.Thread(target=write, daemon=True).start()

    def read(at):
        reply = c.call("GET", f"/v1/tables/t/rows?as_of={at}")
        return len(reply.lines()) if reply.status == 200 else None

    first = {}
    for _ in range(30):
        at = (datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=2 if os.environ.get("CONTROL") else 0.001)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        first[at] = read(at)
        time.sleep(0.1)
    ended.set()
    time.sleep(1)
    changed = [(at, rows, later) for at, rows in first.items() if rows is not None and (later := read(at)) != rows]
    expect(not changed, f"{len(changed)} of {len(first)} times have other rows now, such as {changed[:2]}")


main(case)
