# fails: and the rejects
# needs: kafka
"""docs/reference/kafka.md: with `--evolve`, an Avro decimal of over 38 digits gets a `string` column. If the record is one of Debezium's
events, that column then refuses the decimal for which it was made. Every event with such a value is acknowledged and becomes a reject."""
import decimal

from _outside_records import Topic, avro_envelope, avro_record, event, landed, start
from harness import expect, main

FIELDS = {"id": "long", "price": {"type": "bytes", "logicalType": "decimal", "precision": 65, "scale": 30}}
ROW, STORED = {"id": 1, "price": decimal.Decimal("12.5")}, [{"id": 1, "price": "12.5" + "0" * 29}]


def case():
    c, registry = start()
    plain = Topic(c, topic="--evolve")
    assert not plain.send(registry.avro(avro_record("Order", **FIELDS))(ROW)) and plain.rows() == STORED
    rows, rejects = landed(c, "", registry.avro(avro_envelope(**FIELDS))(event("c", ROW)), topic="--evolve")
    expect(rows == STORED, f"the event gave {rows} and the rejects {rejects}")


main(case)
