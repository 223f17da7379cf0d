"""Promise 4. Batches that wait at the holder for a missing one fill their node's room for writes, so the missing one is refused until they are given up.

Each of 64 streams has one batch of 900 KB on its way to a node that is paused, and sends the next to a healthy node, as a producer does that has
heard of a new leader. After a request timeout of 5 s each sends its first batch to the healthy node."""
import threading, time
from harness import Cluster, expect, main
from _ingest_kafka import Connection, batch, RETRIED

STREAMS = 64


def case():
    cluster = Cluster("--nodes 3")
    cluster.create("scans")
    links = [Connection(cluster, 0) for _ in range(STREAMS)]
    ids = [link.new_id() for link in links]
    batches = [[batch([{"id": 3 * s + n, "val": "x" * (900_000 if n else 1)}], ids[s], 0, n) for n in range(3)] for s in range(STREAMS)]
    paused = [Connection(cluster, 2) for _ in range(STREAMS)]
    for link, own in zip(links, batches):
        assert link.deliver("scans", own[0]) == 0
    time.sleep(4)  # A node paces a client in the first 3 s.
    waits, codes, ahead = {}, {}, []

    def stream(s):
        threading.Thread(target=paused[s].send, args=("scans", batches[s][1]), daemon=True).start()
        time.sleep(1 + s / 100)
        ahead.append(links[s].send("scans", batches[s][2]))
        time.sleep(max(0, began + 5 - time.monotonic()))
        for n in 1, 2:
            while (code := links[s].send("scans", batches[s][n])):
                assert code in RETRIED
                codes[code] = codes.get(code, 0) + 1
                time.sleep(1)
            waits.setdefault(s, time.monotonic() - began)

    cluster.pause(cluster.nodes[2])
    began = time.monotonic()
    threads = [threading.Thread(target=stream, args=(s,)) for s in range(STREAMS)]
    [t.start() for t in threads], [t.join() for t in threads]
    assert len(waits) == STREAMS
    expect(sorted(r["id"] for r in cluster.rows("scans", "?columns=id")) == list(range(3 * STREAMS)), "records are lost or doubled")
    told = f"the retried batches were acknowledged {min(waits.values()):.1f} to {max(waits.values()):.1f} s after the pause; errors {codes}; {ahead.count(7)} had waited for them"
    expect(max(waits.values()) <= 15, told)
    return told


main(case)
