# needs: kafka
"""C6: a framed record comes back in its frame, and "the same deserializer reads an equal value", but for five listed differences.

A struct column takes an Avro or Protobuf map whose keys are its fields. The consumer then gets an entry for every field of the struct, with zero
for those that the map never had. With CONTROL=1 the column is a map."""
import os

from _specs_registry import avro, consume, from_avro, produce, record, start
from harness import expect, main

SCHEMA, SCAN = record("Scan", readings={"type": "map", "values": "long"}), {"readings": {"grams": 1200}}
PROTOBUF = b"\0\x0a\x0a\x0a\x05grams\x10\xb0\x09"


def case():
    c, registry = start()
    c.create("scans", readings="map<string,long>" if os.environ.get("CONTROL") else "struct<grams:long,celsius:long>")
    sent = registry.add(SCHEMA) + avro(SCHEMA, SCAN), registry.add('syntax = "proto3"; message Scan { map<string, int64> readings = 1; }', "PROTOBUF") + PROTOBUF
    produce(c, "scans", *sent)
    first, second = consume(c, "scans", 2)
    expect((from_avro(SCHEMA, first[5:]), second) == (SCAN, sent[1]), f"{SCAN} came back as {from_avro(SCHEMA, first[5:])} in Avro, and as {second[5:]} in Protobuf")


main(case)
