"""Promise 4. A retry that is found in the table's predecessor is released as a failed write. If its client is paced, that sleeps 400 ms in the connection's reader.

80 batches have landed through a node that is paused before it answers. The table is rotated, and they are retried at a healthy node, beside a loader."""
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
    # All five rounds land through a node that is then paused, so the producer has heard of none of them.
    for batches in rounds[1:]:
        assert not any(send_all(paused, batches))
    cluster.pause(cluster.nodes[2])
    began, steps = time.monotonic(), []
    cluster.call("PATCH", "/v1/tables/scans", {"name": "scans_old"}).ok()
    cluster.create("scans")
    time.sleep(max(0, began + 5 - time.monotonic()))
    link = Connection(cluster, 0)
    for left in rounds[1:]:
        while left:
            codes = send_all(link, left)
            print(round(time.monotonic() - began, 1), codes)
            assert set(codes) <= RETRIED | {0}
            left = [b for b, code in zip(left, codes) if code]
        steps.append(round(time.monotonic() - began, 1))
    assert not cluster.rows("scans", "?columns=id&where=id.ge.0")
    told = f"the five rounds of retries were acknowledged {steps} s after the pause"
    expect(steps[-1] <= 15, told)
    return told


main(case)
