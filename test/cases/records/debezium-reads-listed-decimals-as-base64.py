# fails: was stored as
# needs: kafka
"""docs/kafka.md: "A value is stored as it was sent, or its record becomes a reject." Text is to be taken as base64 only without Connect's JSON
schema. With `decimal.handling.mode=string` and that schema, the 1200 in a `numeric[]` is still taken so, and is stored as -2659020."""
from _outside_records import event, landed, start, with_schema
from harness import expect, main


def case():
    c, _ = start()
    single = with_schema(event("c", {"id": 1, "grams": "1200"}), id="int64", grams="string")
    assert landed(c, "grams:decimal(9,0)", single) == ([{"id": 1, "grams": "1200"}], [])
    row = {"id": 1, "grams": ["1200", "125", "2500"]}
    rows, rejects = landed(c, "grams:list<decimal(9,0)>", with_schema(event("c", row), id="int64", grams={"type": "array", "items": {"type": "string"}}))
    expect(rows == [row] or not rows and rejects, f"{row} was stored as {rows}")


main(case)
