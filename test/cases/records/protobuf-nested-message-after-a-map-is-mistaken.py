# fails: was sent, and the table has
# needs: kafka
"""docs/kafka.md: "Fields go to the columns of the same names. A value is stored as it was sent, or its record becomes a reject."

A Protobuf record names its message by positions in its schema. Confluent's Java serializer and deserializer count the messages
that the schema's text declares, and `map<K, V>` declares none. A node also counts the entry type that the compiler makes up for each map.
So after a map, a nested message is taken for the one before it. Its values land in that message's columns, with no reject."""
from _specs_registry import errors, evolving, produce, start
from harness import expect, main

SCHEMA = """syntax = "proto3";
package depot;

message Event {
  %s labels = 1;

  message Loaded {
    string parcel = 1;
    int32 grams = 2;
  }
  message Refunded {
    string invoice = 1;
    int32 cents = 2;
  }
}
"""
# Two positions, 0 and 1, as zigzag numbers: Event, and in it Refunded.
REFUNDED = b"\x04\x00\x02" + b"\x0a\x02I9\x10\x63"
ROW = {"invoice": "I9", "cents": 99}


def case():
    c, registry = start()
    produce(c, evolving(c, "control"), registry.add(SCHEMA % "repeated string", "PROTOBUF") + REFUNDED)
    assert c.rows("control") == [ROW], c.rows("control")
    produce(c, evolving(c, "events"), registry.add(SCHEMA % "map<string, string>", "PROTOBUF") + REFUNDED)
    rows, rejects = c.rows("events"), errors(c, "events")
    expect(rows == [ROW] or not rows and rejects, f"{ROW} was sent, and the table has {rows} and the rejects {rejects}")


main(case)
