# takes: 61
# needs: readers
# seconds: 600
"""A statement changes only the values that it names. Spark's UPDATE and MERGE put a number of their own into a column called
__row_operation. No new column may get that name, and a table that has had one since 08d015a must keep its values."""
import harness
from harness import *
from _engines_common import *
from _known_builds import build, migrate

NAME = "__Row_Operation"
STATEMENTS = [
    "UPDATE tt.default.t SET val = 'b' WHERE id = 1",
    "MERGE INTO tt.default.t t USING (SELECT 9 AS k) s ON t.id = s.k WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, val, {}) VALUES (k, 'b', 70)",
]


def case():
    harness.BINARY = build("08d015a")
    c = Cluster("--nodes 1")
    c.create("t", id="long", val="string", **{NAME: "int"})
    c.append("t", [{"id": n, "val": "a", NAME: 70} for n in range(4)]).ok()
    assert migrate(c)
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 60)
    assert c.await_ready()

    session = spark(c)
    for statement in STATEMENTS:
        error = attempt(lambda: session.sql(statement.format(NAME)))
        expect(all(row[NAME] == 70 for row in c.rows("t")), f"{statement.split()[0]} got {error}, and left {c.rows('t')}")
    session.sql("DELETE FROM tt.default.t WHERE id = 0")
    duckdb(c).execute("UPDATE tt.default.t SET val = 'b' WHERE id = 2")

    c.call("PATCH", f"/v1/tables/t/columns/{NAME}", {"name": "kind"}).ok()
    for statement in STATEMENTS:
        session.sql(statement.format("kind"))
    rows = sorted((row["id"], row["val"], row["kind"]) for row in c.rows("t"))
    expect(rows == [(1, "b", 70), (2, "b", 70), (3, "a", 70), (9, "b", 70)], f"under another name, the statements left {rows}")

    made = [
        c.call("PUT", "/v1/tables/u", {"columns": [{"name": NAME, "type": "int"}]}).status != 400,
        c.call("POST", "/v1/tables/t/columns", {"name": NAME, "type": "int"}).status != 400,
        c.call("PATCH", "/v1/tables/t/columns/kind", {"name": NAME}).status != 400,
        *("reserved" not in (attempt(lambda: session.sql(statement)) or "") for statement in (
            f"CREATE TABLE tt.default.u ({NAME} int)", f"ALTER TABLE tt.default.t ADD COLUMN {NAME} int",
            f"ALTER TABLE tt.default.t RENAME COLUMN kind TO {NAME}")),
    ]
    expect(not any(made), f"not every way to make such a column is refused: {made}")


main(case)
