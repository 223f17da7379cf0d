# fails: 9999-12-31 in milliseconds gave
# needs: kafka
"""docs/reference/kafka.md: without Connect's JSON schema, "a number that may be in another unit makes a reject". Debezium counts a
`timestamp(3)` or a DATETIME in milliseconds. The usual "valid until" of 9999-12-31 is taken for microseconds, and stored as a day in 1978."""
from _outside_records import event, landed, start, with_schema
from harness import expect, main

LAST, ROWS = {"id": 1, "until": 253402300799000}, [{"id": 1, "until": "9999-12-31T23:59:59.000000"}]


def case():
    c, _ = start()
    described = with_schema(event("c", LAST), id="int64", until={"type": "int64", "name": "io.debezium.time.Timestamp"})
    assert landed(c, "until:timestamp", described) == (ROWS, [])
    rows, rejects = landed(c, "until:timestamp", event("c", LAST))
    expect(rows == ROWS or not rows and rejects, f"9999-12-31 in milliseconds gave {rows}")


main(case)
