"""docs/kafka.md: "A record from Kafka keeps its partition, key, headers and timestamp". Two headers have keys in Latin-1 that differ in one letter.
The record is acknowledged, and a consumer gets both with the same other key. The control has the same keys in UTF-8."""
import struct

from _ingest_kafka import Connection, _string
from _known_kafka import batch
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    link = Connection(cluster)

    def changed(table, encoding):
        cluster.create(table)
        keys = ["zählung".encode(encoding), "zöhlung".encode(encoding)]
        if link.deliver(table, batch([(None, {"id": 1}, [(key, b"1") for key in keys])])) or not cluster.rows(table):
            return None
        fetched = link.ask(1, 4, struct.pack(">iiiibi", -1, 2000, 1, 1 << 20, 0, 1) + _string(table) + struct.pack(">iiqi", 1, 0, 0, 1 << 20))
        return not all(key in fetched for key in keys) and fetched[-25:]

    assert changed("control", "utf-8") is False
    got = changed("scans", "latin-1")
    expect(not got, f"the record was acknowledged, and a consumer gets the headers {got}")


main(case)
