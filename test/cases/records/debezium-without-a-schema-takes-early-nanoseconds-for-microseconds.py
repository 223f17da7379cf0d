# needs: kafka
"""docs/kafka.md: "A value is stored as it was sent, or its record becomes a reject." SQL Server's datetime2(7) is counted in nanoseconds.
Without Connect's schema, 1970-01-21 is stored as a day in 2024. The control gives the column its unit."""
from _outside_records import event, landed, start
from harness import expect, main

SENT, ROWS = {"id": 1, "at": 20 * 86400 * 10**9}, [{"id": 1, "at": "1970-01-21T00:00:00.000000"}]


def case() -> None:
    c, _ = start()
    assert landed(c, "at:timestamp:ns", event("c", SENT)) == (ROWS, [])
    rows, rejects = landed(c, "at:timestamp", event("c", SENT))
    expect(rows == ROWS or not rows and rejects, f"1970-01-21 in nanoseconds gave {rows}")


main(case)
