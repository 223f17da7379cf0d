# fails: 1200 was stored as
# needs: kafka
"""docs/kafka.md: "A value is stored as it was sent, or its record becomes a reject." With `decimal.handling.mode=string`, the Avro schema
says `string`, and Avro never spells bytes in base64. The node forgets that, takes "1200" for base64, and stores -2659020."""
from _outside_records import avro_envelope, event, landed, start
from harness import expect, main


def case():
    c, registry = start()
    record = registry.avro(avro_envelope(id="long", yen=["null", "string"]))
    assert landed(c, "yen:decimal(12,0)", record(event("c", {"id": 1, "yen": "125"}))) == ([{"id": 1, "yen": "125"}], [])
    rows, rejects = landed(c, "yen:decimal(12,0)", record(event("c", {"id": 1, "yen": "1200"})))
    expect(rows == [{"id": 1, "yen": "1200"}] or not rows and rejects, f"1200 was stored as {rows}")


main(case)
