# fails: but its changes from after=0 leave
# needs: readers
"""Y7 and Y8. In a keyed table, "a read with after leaves out deleted and expired rows, and the earlier rows of their keys" (docs/reference/tables.md).
That holds for an engine's DELETE alone, but not if the same commit adds any row, as a transaction, a MERGE or an UPDATE of the key does.
The changes then have the deleted key's row and no removal, so whoever applies them ends up with a key that the table lacks."""
from _engines_common import duckdb
from _keyed_common import create_keyed
from harness import Cluster, expect, main


def keys_after(c, db, table, statements):
    """Returns the table's keys, and those that its changes leave."""
    create_keyed(c, table)
    c.append(table, [{"id": key, "at": 10} for key in (1, 2, 3)]).ok()
    db.execute(statements.format(t=f"tt.default.{table}"))
    applied = {row["id"]: not row.get("_turntable_deleted") for row in c.rows(table, "?after=0")}
    return sorted(row["id"] for row in c.rows(table)), sorted(key for key, there in applied.items() if there)


def case():
    c = Cluster("--nodes 1")
    db = duckdb(c)
    statements = "DELETE FROM {t} WHERE id = 1; INSERT INTO {t} VALUES (4, 10)"
    assert keys_after(c, db, "control", statements) == ([2, 3, 4], [2, 3, 4])
    shown, applied = keys_after(c, db, "t", f"BEGIN; {statements}; COMMIT")
    expect(shown == applied, f"the table has the keys {shown}, but its changes from after=0 leave {applied}")


main(case)
