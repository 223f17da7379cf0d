# needs: readers
"""docs/reference/tables.md: engines' statements on a keyed table "go by the rows that a read shows".
An UPDATE corrects the `newest_by` of one row downwards. Its key was once removed, which no engine can see. The UPDATE reports one row,
the old row goes, and the new one loses to that removal, so the key is gone. The row must be updated, or the statement must fail."""
from _engines_common import *
from _engines_keyed import *
from harness import *


def case():
    cluster = Cluster()
    db = duckdb(cluster)
    create_keyed(cluster, "parcels", newest_by="seen")
    cluster.append("parcels", [{"id": 2, "seen": 50, "_turntable_deleted": True}]).ok()
    cluster.append("parcels", [row(1, "never removed", 9999), row(2, "removed once", 9999)]).ok()
    update = "UPDATE tt.default.parcels SET seen = 40 WHERE id = {}"

    assert db.execute(update.format(1)).fetchall() == [(1,)]
    assert values(cluster, "parcels") == {1: "never removed", 2: "removed once"}

    error = attempt(lambda: db.execute(update.format(2)))
    got = values(cluster, "parcels")
    expect(2 in got, f"an UPDATE of the row with key 2 {'failed' if error else 'succeeded'}, and the table now has only {got}")


main(case)
