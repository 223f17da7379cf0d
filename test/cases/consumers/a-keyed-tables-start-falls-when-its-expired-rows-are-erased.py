# takes: 70
"""A partition starts after the last of its expired records that came before all that it has left, and a consumer below that gets OFFSET_OUT_OF_RANGE (C9, C10).

In a keyed table a replaced row holds the start down until it is erased. The start then rises past the expired rows behind it, but that is not stored. When the next round
erases those rows too, nothing tells their partitions any more. The start falls back, and a consumer below it passes over expired records in silence. There is no fault.
Short epochs only bring erasure sooner. The tables differ in when their rows expire, so that some do between two rounds.

With CONTROL=1 the replaced rows are never written."""
import os
import time

import harness
from _mixed_clients import stamp
from _record_ledger_wire import Wire
from harness import Cluster, expect

OUT_OF_RANGE = 1


def case():
    c, tables = Cluster("--nodes 1", epoch_length="250ms", erase_within="75s"), {f"parcels_{after}": after for after in (7, 10, 13, 16, 20)}
    for table, after in tables.items():
        c.call("PUT", f"/v1/tables/{table}", {"columns": [{"name": "id", "type": "long", "required": True}, {"name": "at", "type": "timestamptz"}], "key": ["id"]}).ok()
        c.call("PATCH", f"/v1/tables/{table}", {"retention": {"column": "at", "keep": "10s"}}).ok()
        soon = stamp(time.time() - 10 + after)
        for first, at in [(0, None), (100, soon), (200, None), (300, soon), (0, None)][bool(os.environ.get("CONTROL")):]:
            c.append(table, [{"id": i, "at": at} for i in range(first, first + 100)]).ok()
    wire, highest, until = Wire(c, c.nodes[0], timeout=20), dict.fromkeys(tables, 0), time.time() + 65
    while time.time() < until:
        for table in tables:
            code, _, start = wire.offsets(table, -2, [0])[0]
            assert code == 0
            if start < highest[table]:
                answer = wire.fetch(table, {0: 0})[0]
                expect(False, f"the start of {table} fell from {highest[table]} to {start}. A fetch at 0 gets the code {answer['code']} and {len(answer['records'])} later records")
            highest[table] = start
        time.sleep(0.5)
    for table in tables:
        expect(highest[table] > 0 and wire.fetch(table, {0: 0})[0]["code"] == OUT_OF_RANGE, f"{table} starts at {highest[table]}, although its first rows are gone and the next have expired")


harness.main(case)
