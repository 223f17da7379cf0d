"""Promise 4. Each of 100 Kafka streams has lost a batch to a silent node, and goes on sending to a healthy one, where those batches wait for the missing ones.
The node takes the newest of them for a queue of its own, and refuses all that follow. A producer can send a refused batch again only after
all before it, one write at a time, and if that takes longer than its batches are apart it never catches up."""
import collections
import concurrent.futures
import time

from _ingest_kafka import Connection, batch
from harness import Cluster, expect, in_time, main

STREAMS, BATCHES, MISSING, GAP = 100, 41, 12, 0.25
REFUSED = 19  # NOT_ENOUGH_REPLICAS


def case() -> str:
    c = Cluster("--nodes 1")
    c.create("scans", id="long")
    link = Connection(c)
    batches = [[batch([{"id": s * 100 + n}], producer, 0, n) for n in range(BATCHES)] for s in range(STREAMS) for producer in [link.new_id()]]
    began = time.monotonic()

    def send(place: int) -> int:
        """Each has a connection to itself, as after a change of leader."""
        n, stream = divmod(place, STREAMS)
        if n == MISSING:
            return 0
        time.sleep(max(0.0, began + place * GAP / STREAMS - time.monotonic()))
        own = Connection(c)
        with own.link, own.incoming:
            return int(own.send("scans", batches[stream][n], timeout=1))

    def catch_up(own: list[bytes]) -> list[int]:
        link = Connection(c)
        return [link.deliver("scans", records, tries=100) for records in own]

    with concurrent.futures.ThreadPoolExecutor(600) as pool:
        codes = list(pool.map(send, range(STREAMS * BATCHES)))
        assert not any(code for own in pool.map(catch_up, batches) for code in own)
    in_time(not any(codes[:STREAMS * MISSING]), "the node was behind before any batch was missing")
    expect(sorted(row["id"] for row in c.rows("scans")) == [s * 100 + n for s in range(STREAMS) for n in range(BATCHES)], "records are lost or doubled")
    ahead = collections.Counter(codes[STREAMS * (MISSING + 1):])
    expect(not ahead[REFUSED], f"{ahead[REFUSED]} of {ahead.total()} batches were refused by a node that had nothing to do")
    return f"the batches that were ahead got the codes {dict(ahead)}"


main(case)
