# takes: 35
"""A busy table's rows cross to each other zone once, through a relay (storage.md). Six nodes in three zones each have a follower.
Both nodes of one zone are paused in turn and both of another are killed, so a relay meets each fault. Every follower must get every row once, in the table's order.
Then the rows are deleted. Once they are erased no node may show one, and none may keep a copy in its memory."""
import http.client
import itertools
import json
import os
import threading
import time
import urllib.parse

from harness import Cluster, expect, main, wait_until

WRITERS = 12


def case():
    c, acknowledged, ids, enough, over = Cluster("--nodes 6 --zones 3", epoch_length="500ms", erase_within="60s"), set(), itertools.count(), threading.Event(), threading.Event()
    c.create("scans")
    zones = {}
    for node in c.call("GET", "/v1/cluster").ok().json()["nodes"]:
        zones.setdefault(node["zone"], []).append(node["name"])
    followed, harmed = {node: [] for node in c.nodes}, set()

    def metric(name, node):
        return sum(float(line.split()[-1]) for line in c.call("GET", "/metrics", node=node).ok().text.splitlines() if line.startswith(name))

    def write():
        while not enough.is_set():
            id, val = next(ids), os.urandom(4000).hex()
            for node in itertools.cycle(c.nodes[id % 6:] + c.nodes[:id % 6]):
                if node not in harmed and c.append("scans", [{"id": id, "val": val}], key=str(id), node=node, timeout=3).status == 200:
                    break
            acknowledged.add(id)
            time.sleep(0.05)

    def follow(node):
        mark = 0
        while not over.is_set():
            link, unmarked = http.client.HTTPConnection(urllib.parse.urlsplit(c.url(node)).netloc, timeout=10), []
            try:
                link.request("GET", f"/v1/tables/scans/rows?follow=true&marks=true&columns=id&after={mark}", headers={"Authorization": f"Bearer {c.token}"})
                for line in map(json.loads, stream) if (stream := link.getresponse()).status == 200 else ():
                    if "id" in line:
                        unmarked.append(line["id"])
                    else:
                        followed[node] += unmarked
                        mark, unmarked = line["_turntable_mark"], []
                    if over.is_set():
                        break
            except (OSError, ValueError, http.client.HTTPException):
                time.sleep(0.1)
            link.close()

    def crossed():
        """The bytes that cross to another zone for each of the next 300 writes."""
        sent = lambda: sum(metric("turntable_peer_cache_cross_zone_bytes_total", node) for node in c.nodes)
        before, writes = sent(), len(acknowledged)
        assert wait_until(lambda writes=writes: len(acknowledged) >= writes + 300, 60)
        return (sent() - before) / (len(acknowledged) - writes)

    writers = [threading.Thread(target=write, daemon=True) for _ in range(WRITERS)]
    [one.start() for one in writers]
    size = crossed() * 3 / 2  # Two thirds of the writes come to other zones than the owner's.
    [threading.Thread(target=follow, args=(node,), daemon=True).start() for node in c.nodes]
    # Without relays a row would cross 4.7 times, since it would go from the owner to four more nodes.
    expect(wait_until(lambda: 1.5 < crossed() / size < 2.5, 60), "rows never came to cross to each other zone just once")
    paused, killed, _ = zones.values()
    for node in paused + killed:
        harmed.add(node)
        c.pause(node) if node in paused else c.kill(node)
        writes = len(acknowledged)
        expect(wait_until(lambda writes=writes: len(acknowledged) >= writes + 300, 60), f"writes stopped without {node}")
        c.resume(node) if node in paused else c.start(node)
        assert c.await_ready(seconds=60)
        harmed.clear()
        expect(wait_until(lambda: 1.5 < crossed() / size < 2.5, 60), f"the relays did not come back after the loss of {node}")
    enough.set()
    [one.join() for one in writers]
    whole = [row["id"] for row in c.rows("scans", "?columns=id")]
    expect(sorted(whole) == sorted(acknowledged), "the table's rows are not the acknowledged ones")
    wait_until(lambda: all(len(got) >= len(whole) for got in followed.values()), 30)
    for node, got in followed.items():
        expect(got == whole, f"the follower on {node} got {len(got)} rows, of which {len(set(got))} differ, and the table has {len(whole)}")
    over.set()

    before = int(c.append("scans", [{"id": -1}]).ok().json()["version"])
    c.call("DELETE", "/v1/tables/scans/rows?where=id.ge.0").ok()
    erased = lambda node: c.call("GET", f"/v1/tables/scans/rows?version={before}&columns=id&limit=1", node=node).status == 410
    expect(wait_until(lambda: all(map(erased, c.nodes)), 90, 1), "a node still shows the deleted rows after their erasure")
    for node in c.nodes:
        expect([row["id"] for row in c.rows("scans", "?columns=id", node=node)] == [-1], f"{node} shows erased rows")
    held = lambda: {node: metric("turntable_peer_cache_recent_bytes", node) + metric("turntable_peer_cache_bytes", node) for node in c.nodes}
    expect(wait_until(lambda: not any(held().values()), 30, 1), f"nodes still have copies: {held()}")


main(case)
