# needs: kafka
"""Kafka Connect and Debezium write times as numbers. Each such record becomes a reject, or gets 400, and no column can say which unit it means.
With `"unit"`, given with the column or later, every door must take them. Without it, none may guess."""
import json

from _doors import expect_at_every_door, expect_refused, produce
from harness import Cluster, expect, main

NUMBERS = {"s": 1774944900, "ms": 1774944900250, "us": 1774944900250001, "ns": 1774944900250001000, "days": 20543}
TIMES = {"s": "2026-03-31T08:15:00.000000Z", "ms": "2026-03-31T08:15:00.250000Z", "us": "2026-03-31T08:15:00.250001Z",
         "ns": "2026-03-31T08:15:00.250001Z", "days": "2026-03-31"}
COLUMNS = {unit: {"type": "date" if unit == "days" else "timestamptz", "unit": unit} for unit in NUMBERS}


def case():
    c = Cluster("--nodes 1")
    expect_refused(c, {"at": "timestamptz", "day": "date"}, '{"at":1774944900250}', '{"at":1774944900}', '{"day":20543}')
    expect_at_every_door(c, COLUMNS, json.dumps(NUMBERS), TIMES)
    expect_at_every_door(c, COLUMNS, json.dumps(TIMES), TIMES)
    c.create("scans", at="timestamptz")
    reply = c.call("PATCH", "/v1/tables/scans/columns/at", {"unit": "ms"})
    produce(c, "scans", '{"at":1774944900250}')
    expect(c.rows("scans") == [{"at": TIMES["ms"]}], f"the PATCH got {reply.status} {reply.text}, and a record then gave {c.rows('scans')}")


main(case)
