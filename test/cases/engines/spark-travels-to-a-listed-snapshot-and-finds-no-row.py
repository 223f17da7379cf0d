# needs: readers
# takes: 30
"""docs/engines.md: a query "never gets a wrong answer". docs/reference/iceberg.md: "where an engine would get a wrong answer, it is sent to a missing file".

Two deletes land between two loads. To see the rows as they were, a user looks up the `delete` in Spark's table of snapshots, and travels to its parent.
That must show the rows, or fail. It shows an empty table, as do two listed appends around any two writes between loads.
The control has a load after each change."""
import time

from _engines_common import attempt, load, spark
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    session = spark(cluster, "iceberg")

    def travel(table, snapshot):
        got = []
        error = attempt(lambda: got.extend(row.id for row in session.sql(f"SELECT id FROM tt.default.{table} VERSION AS OF {snapshot}").collect()))
        return None if error else sorted(got)

    def play(table, loads_between):
        cluster.create(table)
        cluster.append(table, [{"id": n} for n in (1, 2, 3)]).ok()
        load(cluster, table)
        for n in 1, 2:
            time.sleep(0.05)
            cluster.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.{n}").ok()
            if loads_between:
                load(cluster, table)
        listed = session.sql(f"SELECT * FROM tt.default.{table}.snapshots ORDER BY committed_at").collect()
        got = {f"append {each.snapshot_id}": travel(table, each.snapshot_id) for each in listed if each.operation == "append"}
        return got | {"the parent of the delete": travel(table, next(each.parent_id for each in listed if each.operation == "delete"))}

    control = play("control", loads_between=True)
    assert control["the parent of the delete"] == [1, 2, 3] and [] not in control.values(), control
    got = play("scans", loads_between=False)
    print(got)
    empty = [name for name, rows in got.items() if rows == []]
    expect(not empty, f"Spark finds no row in these snapshots of a table that was never empty: {empty}")


main(case)
