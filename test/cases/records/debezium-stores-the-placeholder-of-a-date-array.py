# fails: an update that left the dates alone gave
# needs: kafka
"""docs/reference/kafka.md: "Debezium sends a placeholder, which is never stored." For a large `date[]` that an update has left alone,
Debezium sends the same numbers as for an `int[]`. They are read as days, so the key's dates are replaced by 28 days in 1970."""
from _outside_records import event, landed, start, with_schema
from harness import expect, main

PLACEHOLDER = list(b"__debezium_unavailable_value")


def updated(c, column, items):
    return landed(c, f"n:int days:{column}", *(
        with_schema(event(op, {"id": 1, "n": n, "days": days}), id="int64", n="int32", days={"type": "array", "items": items})
        for op, n, days in [("c", 1, [20820, 20821]), ("u", 2, PLACEHOLDER)]))


def case():
    c, _ = start()
    assert updated(c, "list<int>", {"type": "int32"}) == ([{"id": 1, "n": 2, "days": [20820, 20821]}], [])
    rows, rejects = updated(c, "list<date>", {"type": "int32", "name": "io.debezium.time.Date"})
    expect(rows == [{"id": 1, "n": 2, "days": ["2027-01-02", "2027-01-03"]}], f"an update that left the dates alone gave {rows} and the rejects {rejects}")


main(case)
