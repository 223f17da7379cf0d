# takes: 120
# seconds: 900
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. The table has four million rows, and the source inserts and deletes a row in each transaction.
With compression, one batch has 30,000 of those. To compare them with the table takes longer than one try may, and each try begins anew, so the batch never lands.
With CONTROL=1 the deletes are transactions of their own."""
import os
import time

from _ingest_kafka import RETRIED, Connection, batch
from harness import Cluster, expect, main

ROWS, PAIRS = 4_000_000, 30_000


def event(op, row, transaction, position):
    return {"op": op, "before" if op == "d" else "after": row, "source": {"connector": "postgresql", "ts_ms": 1, "txId": transaction, "lsn": position}}


def case():
    c = Cluster("--nodes 1")
    for words in "create jobs id:string:required body:string --key id", "topic set jobs jobs --envelope debezium":
        c.cli(*words.split()).check_returncode()
    for _ in range(ROWS // 50_000):
        c.append("jobs", "".join(f'{{"id":"{os.urandom(16).hex()}","body":"{os.urandom(32).hex()}"}}\n' for _ in range(50_000))).ok()
    events = []
    for n in range(2, 2 * PAIRS + 2, 2):
        row = {"id": os.urandom(16).hex(), "body": ""}
        events += [event("c", row, n, n), event("d", row, n + bool(os.environ.get("CONTROL")), n + 1)]
    link = Connection(c)
    records, codes = batch([*events, event("c", {"id": "last"}, 1, 2 * PAIRS + 2)], link.new_id(), 0, 0), []
    end = time.monotonic() + 600
    while (not codes or codes[-1] in RETRIED) and time.monotonic() < end:
        codes.append(link.send("jobs", records, timeout=30))
    print("the answers:", codes)
    expect(codes[-1] == 0 and c.rows("jobs", "?where=id.eq.last"), f"the batch has not landed in {len(codes)} tries: {c.call('GET', '/v1/status').json()['refusals']}")


main(case)
