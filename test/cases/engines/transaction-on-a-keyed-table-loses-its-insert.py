# needs: readers
"""docs/tables.md: "engines see one row for each key", and docs/reference/tables.md: in their statements "no older row of the key comes back".
In one DuckDB transaction an INSERT replaces a key's row, and an UPDATE then sets another column of all rows. The UPDATE sees both the
old and the new row of that key, and whichever it writes last wins. The key must have the inserted value, or the commit must fail."""
from _engines_common import *
from _engines_keyed import *
from harness import *

STATEMENTS = "INSERT INTO tt.default.{0} VALUES (1, 0, 'new'); UPDATE tt.default.{0} SET seen = 1;"
ROUNDS = 20


def case():
    cluster = Cluster()
    db = duckdb(cluster)

    def is_lost(table, statements):
        create_keyed(cluster, table)
        cluster.append(table, [row(1, "old")]).ok()
        return not attempt(lambda: db.execute(statements.format(table))) and values(cluster, table) != {1: "new"}

    assert not any(is_lost(f"apart_{n}", STATEMENTS) for n in range(ROUNDS))
    lost = sum(is_lost(f"together_{n}", f"BEGIN; {STATEMENTS} COMMIT") for n in range(ROUNDS))
    expect(not lost, f"in {lost} of {ROUNDS} transactions that succeeded, the key has its old value and not the inserted one")


main(case)
