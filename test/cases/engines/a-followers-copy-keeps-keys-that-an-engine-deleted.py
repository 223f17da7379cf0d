# needs: readers
"""docs/tables.md: a copy that is built from a keyed table's changes is right. An engine's statements remove keys alone, beside new rows, and by changing them.
A row that is updated in place needs no tombstone, unless its newest_by falls, since a copy would then keep the old row."""
from _copies import Follower, keyed, wrong_keys
from _engines_common import duckdb
from harness import Cluster, expect, main

STATEMENTS = {
    "DELETE FROM {t} WHERE id = 1": [1],
    "BEGIN; DELETE FROM {t} WHERE id = 2; INSERT INTO {t} VALUES (20, 10, 'new'); COMMIT": [2],
    "UPDATE {t} SET id = 30 WHERE id = 3": [3],
    "UPDATE {t} SET state = 'changed' WHERE id = 4": [],
    "UPDATE {t} SET n = 5, state = 'earlier' WHERE id = 5": [5],
}


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "parcels", "n:long:required", "state:string", flags="--newest-by n")
    c.append("parcels", [{"id": n, "n": 10, "state": "first"} for n in range(1, 7)]).ok()
    reader, db = Follower(c, "parcels"), duckdb(c)
    assert not wrong_keys(c, "parcels", reader)
    for statement, gone in STATEMENTS.items():
        before = c.versions("parcels")[-1]["version"]
        db.execute(statement.format(t="tt.default.parcels"))
        wrong = wrong_keys(c, "parcels", reader)
        expect(not wrong and not reader.error, f"after {statement}, the follower's copy has the wrong keys {wrong}")
        removed = [row["id"] for row in c.rows("parcels", f"?after={before}") if row.get("_turntable_deleted")]
        expect(removed == gone, f"{statement} has brought tombstones for {removed}")
    seen = db.execute("SELECT id, state FROM tt.default.parcels ORDER BY id").fetchall()
    expect(seen == [(4, "changed"), (5, "earlier"), (6, "first"), (20, "new"), (30, "first")], f"the engine sees {seen}")


main(case)
