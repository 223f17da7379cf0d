# needs: kafka
# fails: the bytes ca fe gave \[\{'id': 1, 'seal': 'cafe'\}\]
"""docs/kafka.md: "A value is stored as it was sent, or its record becomes a reject." With binary.handling.mode=hex and without Connect's schema,
two bytes are stored as three others. The control has the default, which is base64."""
from _outside_records import event, landed, start
from harness import expect, main

ROWS = [{"id": 1, "seal": "yv4="}]


def case() -> None:
    c, _ = start()
    assert landed(c, "seal:binary", event("c", ROWS[0])) == (ROWS, [])
    rows, rejects = landed(c, "seal:binary", event("c", {"id": 1, "seal": "cafe"}))
    expect(rows == ROWS or not rows and rejects, f"the bytes ca fe gave {rows}")


main(case)
