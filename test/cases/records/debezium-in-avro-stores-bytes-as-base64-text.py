# fails: was stored as
# needs: kafka
"""docs/reference/kafka.md: "No value is changed to fit its column." Avro's bytes land in a `string` column as the text that they are.
In one of Debezium's events, as for a VARBINARY, they land as their base64, so "Leeds" is stored as "TGVlZHM="."""
from _outside_records import Topic, avro_envelope, avro_record, event, landed, start
from harness import expect, main

FIELDS, ROW, STORED = {"id": "long", "depot": "bytes"}, {"id": 1, "depot": b"Leeds"}, [{"id": 1, "depot": "Leeds"}]


def case():
    c, registry = start()
    plain = Topic(c, "id:long depot:string")
    assert not plain.send(registry.avro(avro_record("Scan", **FIELDS))(ROW)) and plain.rows() == STORED
    rows, rejects = landed(c, "depot:string", registry.avro(avro_envelope(**FIELDS))(event("c", ROW)))
    expect(rows == STORED or not rows and rejects, f"{ROW} was stored as {rows}")


main(case)
