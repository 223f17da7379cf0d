"""Promise 4. A retry that joins an earlier write is released as a failed one. If its client is paced, that sleeps 400 ms in the goroutine that reads the connection.

One producer has a batch for each of 16 partitions on its way to a paused node, and sends four more for each to a healthy one. Then it retries all of them there.
Meanwhile a loader sends bodies of 1 MB to that table, and a depot writes to another."""
import struct, threading, time
from harness import Cluster, expect, main
from _ingest_kafka import Connection, batch, RETRIED, _string


def send_all(link, batches):
    """Pipelines one request for each batch, as librdkafka does, and returns the codes."""
    for partition, records in batches:
        body = struct.pack(">hhii", -1, -1, 5000, 1) + _string("scans") + struct.pack(">iii", 1, partition, len(records)) + records
        frame = struct.pack(">hhih", 0, 3, 0, -1) + body
        link.link.sendall(struct.pack(">i", len(frame)) + frame)
    return [struct.unpack_from(">h", link.incoming.read(struct.unpack(">i", link.incoming.read(4))[0]), 23)[0] for _ in batches]


def case():
    cluster = Cluster("--nodes 3 --store-latency 100ms")
    cluster.create("scans"), cluster.create("other")
    link, paused = Connection(cluster, 0), Connection(cluster, 2)
    producer = link.new_id()
    rounds = [[(p, batch([{"id": 16 * n + p}], producer, 0, n)) for p in range(16)] for n in range(6)]
    assert not any(send_all(link, rounds[0]))

    def repeat(table, rows, pause):
        while True:
            cluster.append(table, rows), time.sleep(pause)

    threading.Thread(target=repeat, args=("other", [{"id": 0}], 0.1), daemon=True).start()
    for _ in range(3):
        threading.Thread(target=repeat, args=("scans", [{"id": -1, "val": "x" * 1_000_000}], 0), daemon=True).start()
    time.sleep(5)
    cluster.pause(cluster.nodes[2])
    began, steps = time.monotonic(), []
    threading.Thread(target=send_all, args=(paused, rounds[1]), daemon=True).start()
    time.sleep(2)
    print(send_all(link, sum(rounds[2:], [])))
    time.sleep(max(0, began + 5 - time.monotonic()))
    for left in rounds[1:]:
        while left:
            codes = send_all(link, left)
            print(round(time.monotonic() - began, 1), codes)
            assert set(codes) <= RETRIED | {0}
            left = [b for b, code in zip(left, codes) if code]
        steps.append(round(time.monotonic() - began, 1))
    expect(sorted(r["id"] for r in cluster.rows("scans", "?columns=id&where=id.ge.0")) == list(range(96)), "records are lost or doubled")
    told = f"the five rounds of retries were acknowledged {steps} s after the pause"
    expect(steps[-1] <= 15, told)
    return told


main(case)
