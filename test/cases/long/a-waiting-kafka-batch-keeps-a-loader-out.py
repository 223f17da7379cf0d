"""Promise 4. A small Kafka batch that waits for a missing one holds a part of its paced client's allowance. No body that needs all of
it can then begin on that node until the waiting one is given up.

A loader sends bodies of 2 MB to the table with one break of 2 s, and a depot writes to another. Eight producers have a batch of one record on its way to a paused node, and send the next to a
healthy one. They retry the first there after 30 s, which is Java's default."""
import json, threading, time
from harness import Cluster, expect, main
from _ingest_kafka import Connection, batch, RETRIED


def case():
    cluster = Cluster("--nodes 3 --store-latency 20ms")
    cluster.create("scans"), cluster.create("other")
    links = [(Connection(cluster, 0), Connection(cluster, 2)) for _ in range(8)]
    loaded, waits, codes = [], [], []

    def repeat(table, body, pause):
        while True:
            if cluster.append(table, body).status == 200 and table == "scans":
                loaded.append(time.monotonic())
            time.sleep(pause)
            while table == "scans" and fault.is_set() and 2.2 < time.monotonic() - began < 4:
                time.sleep(0.05)  # The loader goes on to its next file, and its allowance shrinks.

    def produce(number, link, paused):
        producer = link.new_id()
        batches = [batch([{"id": n}], producer, 0, n) for n in range(3)]
        assert link.deliver("scans", batches[0]) == 0
        fault.wait()
        threading.Thread(target=paused.send, args=("scans", batches[1]), daemon=True).start()
        time.sleep(1 + number / 8)
        link.send("scans", batches[2])
        time.sleep(max(0, began + 30 - time.monotonic()))
        while code := link.send("scans", batches[1]):
            assert code in RETRIED
            codes.append(code), time.sleep(0.5)
        waits.append(time.monotonic() - began)

    fault = threading.Event()
    producers = [threading.Thread(target=produce, args=(n, *pair)) for n, pair in enumerate(links)]
    [p.start() for p in producers]
    time.sleep(1)
    threading.Thread(target=repeat, args=("other", [{"id": 0}], 0.02), daemon=True).start()
    body = "\n".join(json.dumps({"id": -1, "val": f"{n:080}"}) for n in range(20_000)).encode()
    for _ in range(4):
        threading.Thread(target=repeat, args=("scans", body, 0), daemon=True).start()
    time.sleep(5)
    cluster.pause(cluster.nodes[2])
    began = time.monotonic()
    fault.set()
    [p.join() for p in producers]
    assert len(waits) == len(links)
    time.sleep(2)
    times = [t for t in loaded if t > began - 2] + [time.monotonic()]
    stall = max(b - a for a, b in zip(times, times[1:]))
    told = f"the last retry was acknowledged {max(waits):.1f} s after the pause, after {len(codes)} refusals; the HTTP loader had no acknowledgment for {stall:.1f} s"
    expect(stall <= 15, told)
    return told


main(case)
