# needs: readers
"""docs/engines.md: "Incremental reads and streams get each row once, or fail", and on a busy table reads are to be bounded by snapshot ids.
A Spark job copies a quiet table, and notes its newest snapshot in the usual way: ORDER BY committed_at DESC LIMIT 1. The nodes' guards have the very
time of the snapshot behind them, so it gets a guard's id. Its next incremental read gives the copied rows again in place of the new ones, without an error."""
import time

from _engines_common import spark
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    session, table = spark(c, "iceberg"), "tt.default.scans"
    c.create("scans")

    def write(*ids):
        for i in ids:
            c.append("scans", [{"id": i}]).ok()
            time.sleep(0.05)

    def newest():
        return session.sql(f"SELECT snapshot_id FROM {table}.snapshots ORDER BY committed_at DESC LIMIT 1").first()[0]

    def ids(rows):
        return sorted(row.id for row in rows.collect())
    write(1, 2)
    copied, start = ids(session.table(table)), newest()
    write(3, 4)
    added = ids(session.read.option("start-snapshot-id", start).option("end-snapshot-id", newest()).table(table))
    session.sql(f"SELECT committed_at, snapshot_id, operation, summary['turntable.gap'] FROM {table}.snapshots").show(truncate=False)
    expect((copied, added) == ([1, 2], [3, 4]), f"after a copy with {copied}, rows 3 and 4 were written, and the incremental read gave {added}")


main(case)
