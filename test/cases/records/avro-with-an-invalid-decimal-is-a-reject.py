# needs: kafka
"""docs/kafka.md promises rows for Avro from a registry's serializers. Avro's specification, under "Logical Types", has a reader pass over
a logical type that is invalid, and use the plain type. Its example is a decimal whose scale is above its precision.

Kafka Connect's Avro converter writes such a type on purpose for any decimal whose scale is negative or above its precision.
A node refuses the whole schema, so every record is acknowledged and becomes a reject, even if that field is null.
Apache Avro's own library is the control."""
import io
import json
import warnings

import avro.io
import avro.schema
from _filled import fit_rows
from _specs_registry import errors, evolving, produce, record, start
from harness import expect, main

BODY = b"\x0e\x00"  # the id 7, and a null


def case():
    warnings.simplefilter("ignore")
    c, registry = start()
    rejected = []
    for table, precision, scale in ("control", 9, 2), ("above", 64, 127), ("negative", 5, -2):
        schema = record("Order", id="long", amount=["null", {"type": "bytes", "logicalType": "decimal", "precision": precision, "scale": scale}])
        assert avro.io.DatumReader(avro.schema.parse(json.dumps(schema))).read(avro.io.BinaryDecoder(io.BytesIO(BODY))) == {"id": 7, "amount": None}
        produce(c, evolving(c, table), registry.add(schema) + BODY)
        if fit_rows(c, table) != [{"id": 7, "amount": None}]:
            assert table != "control"
            rejected += errors(c, table)
    expect(not rejected, f"the records were acknowledged, and gave the rejects {rejected}")


main(case)
