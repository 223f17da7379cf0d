# takes: 55
# needs: readers
"""docs/reference/iceberg.md: a commit that only removes rows gets 409 if "one of them has been updated since the load".
Spark has its default cache. While its DELETE of row 1 runs, DuckDB updates another column of that row, and another thread of the session
inserts some other row. The DELETE must fail, or remove the row. It succeeds, and the row is still there."""
from _engines_common import *
from _engines_spark import *
from harness import *


def case():
    cluster = Cluster(epoch_length="3s")
    for table in ("control", "scans"):
        cluster.create(table)
        choose_snapshot_isolation(cluster, table).ok()
        cluster.append(table, [{"id": n, "val": "old"} for n in range(100, 0, -1)]).ok()
    session, db = spark(cluster, cached=True), duckdb(cluster)
    held = Held(session, cluster)
    assert wait_until(lambda: all(cluster.versions(table)[-1]["kind"] == "checkpoint" for table in ("control", "scans")), 60)

    def leaves_the_row(table, other_thread):
        def meanwhile():
            db.execute(f"UPDATE tt.default.{table} SET val = 'new' WHERE id = 1")
            if other_thread:
                session.sql(f"INSERT INTO tt.default.{table} VALUES (999, 'other')")
        error = held.during(f"DELETE FROM tt.default.{table} WHERE id IN (SELECT held(id, '{table}') FROM range(1, 2, 1, 1))", table, meanwhile)
        return not error and 1 in ids(cluster, table)

    assert not leaves_the_row("control", other_thread=False)
    expect(not leaves_the_row("scans", other_thread=True), "a DELETE of id 1 succeeded after that row had been updated, and the table still has it")


main(case)
