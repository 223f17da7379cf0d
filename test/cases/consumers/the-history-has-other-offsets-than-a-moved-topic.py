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
    shown = [write["offset"] for version in c.versions(table, "?offsets=true&topic=depot-scans") for write in version["writes"]]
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
    for query in "offsets=true", "offsets=true&topic=other", "topic=depot-scans":
        reply = c.call("GET", f"/v1/tables/scans_v2/versions?{query}")
        expect(reply.status == 400 and "topic" in reply.text, f"{query} names no topic's offsets, and gets {reply.status} {reply.text}")
    c.create("scans_v3")
    c.call("PUT", "/v1/topics/depot-scans", {"table": "scans_v3"}).ok()
    left = [[w["offset"] for v in c.versions(f"scans_v{n}", "?offsets=true&topic=depot-scans") for w in v["writes"]] for n in (1, 2)]
    expect(left == [[seen[0][0]], [seen[1][0]]], f"the producers were told {seen}, and the tables that the topic has left say {left}")


harness.main(case)
