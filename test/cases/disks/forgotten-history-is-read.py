"""Promise 2. A read and a follower have seen two versions, and wait for their stamps on a node that is then frozen. The catalog comes back from a
snapshot of just before, and the others give those versions to other writes. When the stamps arrive and the node wakes, neither may get the forgotten rows,
and the node must come back by itself."""
import contextlib
import http.client
import json
import time
import urllib.parse

from _forgotten import Forgotten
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
