# fails: the record was acknowledged, and gave the rows
# needs: kafka
"""docs/kafka.md promises rows for "Protobuf ... from the serializer of a schema registry that has Confluent's API", and maps as `map` columns.

Unless schemas are normalized, which is off by default, Confluent's Java serializer and Confluent's registry spell a map field
as a repeated field of a nested message with `option map_entry = true`. A node can't compile that text.
So every record of such a schema is acknowledged and becomes a reject, even one whose map is empty."""
from _specs_registry import errors, evolving, produce, start
from harness import expect, main

AS_WRITTEN = """syntax = "proto3";
package depot;

message Scan {
  string parcel = 1;
  map<string, string> labels = 2;
}
"""
AS_REGISTERED = """syntax = "proto3";
package depot;

message Scan {
  string parcel = 1;
  repeated .depot.Scan.LabelsEntry labels = 2;

  message LabelsEntry {
    option map_entry = true;
  
    string key = 1;
    string value = 2;
  }
}
"""
FIRST_MESSAGE, SCAN = b"\0", b"\x0a\x02P1" + b"\x12\x09\x0a\x04dock\x12\x017"
ROW = {"parcel": "P1", "labels": {"dock": "7"}}


def case():
    c, registry = start()
    produce(c, evolving(c, "control"), registry.add(AS_WRITTEN, "PROTOBUF") + FIRST_MESSAGE + SCAN)
    assert c.rows("control") == [ROW], c.rows("control")
    produce(c, evolving(c, "scans"), registry.add(AS_REGISTERED, "PROTOBUF") + FIRST_MESSAGE + SCAN)
    expect(c.rows("scans") == [ROW], f"the record was acknowledged, and gave the rows {c.rows('scans')} and the rejects {errors(c, 'scans')}")


main(case)
