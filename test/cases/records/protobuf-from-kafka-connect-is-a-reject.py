# fails: the record was acknowledged, and gave the rows
# needs: kafka
"""docs/kafka.md promises rows for Protobuf from a registry's serializers, and docs/reference/kafka.md a `decimal` column
for "`confluent.type.Decimal` with its precision and scale".

Confluent's ProtobufConverter for Kafka Connect, and so Debezium with Protobuf, marks each decimal and each small integer with the option
`(confluent.field_meta)`. It never imports confluent/meta.proto, since Confluent's parser knows that option without it.
A node can't compile such a text. So every record of the table is acknowledged and becomes a reject."""
from _specs_registry import errors, evolving, produce, start
from harness import expect, main

SCHEMA = """syntax = "proto3";
package shop.public.orders;

import "confluent/type/decimal.proto";
%s
message Value {
  int64 id = 1;
  int32 boxes = 2 [(confluent.field_meta) = { params: [{ key: "connect.type", value: "int16" }] }];
  confluent.type.Decimal price = 3 [(confluent.field_meta) = { params: [{ key: "precision", value: "12" }, { key: "scale", value: "2" }] }];
}
"""
FIRST_MESSAGE, ORDER = b"\0", b"\x08\x01\x10\x03\x1a\x08\x0a\x02\x04\xe2\x10\x0c\x18\x02"
ROW = {"id": 1, "boxes": 3, "price": "12.50"}


def case():
    c, registry = start()
    produce(c, evolving(c, "control"), registry.add(SCHEMA % 'import "confluent/meta.proto";', "PROTOBUF") + FIRST_MESSAGE + ORDER)
    assert c.rows("control") == [ROW], (c.rows("control"), errors(c, "control"))
    produce(c, evolving(c, "orders"), registry.add(SCHEMA % "", "PROTOBUF") + FIRST_MESSAGE + ORDER)
    expect(c.rows("orders") == [ROW], f"the record was acknowledged, and gave the rows {c.rows('orders')} and the rejects {errors(c, 'orders')}")


main(case)
