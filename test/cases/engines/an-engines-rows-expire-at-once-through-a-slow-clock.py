# needs: readers
# seconds: 900
"""docs/guarantees.md: "A row is too old when the clocks of most members say so", and one node's fault may cost time but no data.
The clock of one node of three is ten minutes behind, and tables keep five minutes by `_turntable_arrived`, as docs/tables.md advises. A write over HTTP through that node gets the store's time, and stays.
An engine's commit gets the node's own time, so the rows that it inserts, and the ones that it only updates, expire within seconds. The control commits through a sound node.
The slow node runs a build whose time.Now is wrong, which takes minutes to compile the first time. The short epoch only saves time."""
import os
import time

from _engines_common import attempt, duckdb
from _wrong_clock import build_with_wrong_clock, clock_jumps
from harness import Cluster, expect, main

TABLES = [f"t{i}" for i in range(6)]  # Those that the slow node owns expire nothing.


def case():
    binary = build_with_wrong_clock()
    c = Cluster(epoch_length="1s")
    slow = c.nodes[2]
    c.kill(slow)
    c.parts[slow]["argv"][0] = binary
    c.parts[slow]["env"] += clock_jumps(by=-600, after=0)
    c.start(slow)
    assert c.await_ready()
    db, acknowledged = duckdb(c, url=c.url(0 if os.environ.get("CONTROL") else slow)), {}
    for table in TABLES:
        c.cli("create", table, "id:long", "val:string", "--provenance").check_returncode()
        c.append(table, [{"id": 1, "val": "over HTTP"}, {"id": 2, "val": "to be updated"}], node=slow).ok()
        refused = attempt(lambda table=table: db.execute(f"INSERT INTO tt.default.{table} VALUES (3, 'inserted', NULL, NULL)"))
        attempt(lambda table=table: db.execute(f"UPDATE tt.default.{table} SET val = 'updated' WHERE id = 2"))
        acknowledged[table] = c.rows(table)
        assert len(acknowledged[table]) == (2 if refused else 3)
        c.cli("retain", table, "--column", "_turntable_arrived", "--keep", "5m", "--yes").check_returncode()
    for _ in range(15):
        time.sleep(1)
        for table, rows in acknowledged.items():
            left = c.rows(table)
            expect(left == rows, f"{table} keeps five minutes, and has lost rows that are under a minute old: {[row for row in rows if row not in left]}")


main(case)
