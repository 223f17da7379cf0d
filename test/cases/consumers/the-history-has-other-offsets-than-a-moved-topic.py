# fails: but the history says 0
"""With `offsets=true`, the history gives a Kafka batch "the offset of its first record" (docs/reference/api.md). After its topic has moved from another table,
that is not the offset which the producer was told and at which consumers get the record, so a record is traced to no write or to another."""
import struct

import harness
from _ingest_kafka import _string, batch
from _kafka_wire import Wire
from harness import Cluster, expect


def offsets(c, table):
    """Produces a record, and returns its offset as the producer, a consumer and the history have it."""
    wire, data = Wire(c), batch([{"id": 1}])
    code, told = struct.unpack_from(">hq", wire.ask(0, 3, struct.pack(">hhii", -1, -1, 9000, 1) + _string("depot-scans") + struct.pack(">iii", 1, 0, len(data)) + data), 25)
    assert code == 0, code
    shown = [write["offset"] for version in c.versions(table, "?offsets=true") for write in version["writes"]]
    return told, wire.fetch("depot-scans", {0: 0})[0][2][0][0], shown[-1]


def case():
    c = Cluster("--nodes 1")
    seen = []
    for table in "scans_v1", "scans_v2":
        c.create(table)
        c.call("PUT", "/v1/topics/depot-scans", {"table": table}).ok()
        seen.append(offsets(c, table))
    assert len(set(seen[0])) == 1, f"before the move: {seen[0]}"
    expect(len(set(seen[1])) == 1, f"the producer was told {seen[1][0]} and a consumer got the record at {seen[1][1]}, but the history says {seen[1][2]}")


harness.main(case)
