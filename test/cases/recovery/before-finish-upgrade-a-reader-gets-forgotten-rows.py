# fails: a read got the ids
"""Promise 2. This is forgotten-history-is-read on a cluster that runs only this build, but has not had its `finish-upgrade`. A read and a follower wait on a node
that is frozen. The catalog comes back from a snapshot of just before, and the others give those versions to other writes. The node wakes, and sends rows that the table lacks.
CONTROL=1 finishes the upgrade first. The earlier release comes from _known_builds."""
import contextlib
import http.client
import json
import time
import urllib.parse

from _known_format4 import Forgotten
from harness import expect, main


def case():
    followed, reads = [], []

    def follow(c):
        link = http.client.HTTPConnection(urllib.parse.urlsplit(c.url()).netloc, timeout=40)
        with contextlib.suppress(OSError, http.client.HTTPException):
            link.request("GET", "/v1/tables/t/rows?follow=true", headers={"Authorization": f"Bearer {c.token}"})
            for line in link.getresponse():
                followed.append(json.loads(line.strip() or "{}").get("id"))

    def begin_reading(history):
        reads.append(history.pool.submit(history.cluster.call, "GET", "/v1/tables/t/rows", timeout=60))
        history.pool.submit(follow, history.cluster)

    history = Forgotten(meanwhile=begin_reading)
    c = history.cluster
    history.write(10, 11)
    history.deliver_stamps()
    history.wake()
    reply = reads[0].result()
    time.sleep(2)
    read = [row["id"] for row in reply.lines()] if reply.status == 200 else []
    kept = [row["id"] for row in c.rows("t", node=1)]
    expect({*read, *followed} <= {*kept, None}, f"a read got the ids {read} and a follower {followed}, but the table has {kept}")
    expect(c.await_ready("node-1", seconds=15), "the node that was frozen does not serve again")
    expect([row["id"] for row in c.rows("t")] == kept, "the node that was frozen reads other rows than its peers")


main(case)
