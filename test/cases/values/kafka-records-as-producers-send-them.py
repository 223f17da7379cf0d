"""docs/reference/kafka.md, without a registry: framed JSON and several lines are rows, an indented object is one row, and a framed record that
is no JSON is a reject that names the flag. Each was a reject with no hint of its cause."""
# needs: kafka
import base64

from _ingest_kafka import Librdkafka
from harness import Cluster, expect, main, wait_until

FRAME = b"\0\0\0\0\7"
ROWS = [FRAME + b'{"id":0}', b'{\n  "id": 1\n}\n', b'{"id":2}\n{"id":"heavy"}\n{"id":3}']
REJECTS = [FRAME + b"\2", FRAME + b'{"id":"x"}', FRAME[:3], b'\1\0\0\0\7{"id":9}', b'{"id":9}\n{"val":[\n{"id":9}\n]}']


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    producer = Librdkafka(c, "scans")
    for number, value in enumerate(ROWS + REJECTS):
        producer.sent_at.append(0)
        producer.produce(number, value, 0)
    assert wait_until(lambda: not producer.unanswered(), 30)
    ids, rejects = [row["id"] for row in c.rows("scans")], c.call("GET", "/v1/tables/scans/rejects").ok().lines()
    expect(ids == [0, 1, 2, 3], f"the table has {ids}")
    expect([base64.b64decode(r["record"]) for r in rejects] == [b'{"id":"heavy"}', *REJECTS], f"the rejects are {rejects}")
    expect("--schema-registry" in rejects[1]["error"], rejects[1]["error"])


main(case)
