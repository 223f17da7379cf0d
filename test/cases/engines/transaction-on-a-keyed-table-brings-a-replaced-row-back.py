# needs: readers
"""docs/reference/tables.md: engines' statements on a keyed table "go by the rows that a read shows, and no older row of the key comes back".
In one DuckDB transaction an INSERT replaces a key's row, and a DELETE then removes the new row. The key must be gone, or the commit must fail.
It lands, and the row that the INSERT had replaced is back."""
from _engines_common import *
from _engines_keyed import *
from harness import *

STATEMENTS = "INSERT INTO tt.default.{0} VALUES (1, 0, 'cancelled'); DELETE FROM tt.default.{0} WHERE val = 'cancelled';"


def case():
    cluster = Cluster()
    db = duckdb(cluster)
    for table in ("apart", "together"):
        create_keyed(cluster, table)
        cluster.append(table, [row(1, "booked"), row(2, "booked")]).ok()

    db.execute(STATEMENTS.format("apart"))
    assert values(cluster, "apart") == {2: "booked"}

    error = attempt(lambda: db.execute(f"BEGIN; {STATEMENTS.format('together')} COMMIT"))
    got = values(cluster, "together")
    expect(error or got == {2: "booked"}, f"key 1 was replaced and then deleted in one transaction, which succeeded, and the table has {got}")


main(case)
