# needs: kafka
"""docs/kafka.md: "A value is stored as it was sent, or its record becomes a reject." With binary.handling.mode=hex and without Connect's schema,
two bytes are stored as three others. The control has the default, which is base64, and a schema."""
from _outside_records import event, landed, start, with_schema
from harness import expect, main

ROWS = [{"id": 1, "seal": "yv4="}]


def case() -> None:
    c, _ = start()
    assert landed(c, "seal:binary", with_schema(event("c", ROWS[0]), id="int64", seal="bytes")) == (ROWS, [])
    rows, rejects = landed(c, "seal:binary", event("c", {"id": 1, "seal": "cafe"}))
    expect(rows == ROWS or not rows and rejects, f"the bytes ca fe gave {rows}")


main(case)
