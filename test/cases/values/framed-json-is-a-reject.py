# needs: kafka
"""A schema registry's serializer puts five bytes before its JSON. Each such record is acknowledged and becomes a reject, with no hint of the cause.
It must be read even without a registry. Another framed record, here Avro, stays a reject, which must name `--schema-registry`."""
from _doors import by_kafka, expect_by_kafka
from harness import Cluster, expect, main

COLUMNS, FRAME = {"id": "long"}, b"\0\0\0\0\7"


def case():
    c = Cluster("--nodes 1")
    rows, rejected = by_kafka(c, COLUMNS, b'\1\0\0\0\7{"id":1}', FRAME[:3])
    expect(not rows and len(rejected) == 2, f"two records with no true frame gave the rows {rows} and {len(rejected)} rejects")
    expect_by_kafka(c, COLUMNS, FRAME + b'{"id":1}', [{"id": 1}])
    rows, rejected = by_kafka(c, COLUMNS, FRAME + b"\2")
    expect(not rows and ["--schema-registry" in reject["error"] for reject in rejected] == [True], f"framed Avro gave the rows {rows} and the rejects {rejected}")


main(case)
