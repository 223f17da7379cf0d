# takes: 40
# fails: the update of row 2 is a reject: the event leaves out the large value
"""docs/reference/kafka.md: for a placeholder, "A value in a rejected event counts too", and after rejects one should "Mend the table, and then update the row at the source".
The source gains a column, so an insert with a large value is a reject. The operator adds the column and updates the row. That is a reject again, for lack of a value that the first reject has.
The control is a row that had landed before, and whose large value was changed by a rejected update. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")

    def rows():
        return {row["id"]: (row["body"][:1], row.get("tag")) for row in c.rows("notes")}

    def rejects():
        return [reject["error"] for reject in c.call("GET", "/v1/tables/notes/rejects").ok().lines()]

    with Postgres() as source:
        source.sql("create table notes (id bigint primary key, body text); alter table notes alter body set storage external; insert into notes values (1, repeat('a', 3000))")
        mirror(c, "notes", "body:string")
        connect(c)
        assert wait_until(rows, 120)
        source.sql("alter table notes add tag text; update notes set body = repeat('b', 3000), tag = 'x'; insert into notes values (2, repeat('c', 3000), 'y')")
        assert wait_until(lambda: len(rejects()) == 2, 60)
        assert c.cli("add-column", "notes", "tag:string").returncode == 0
        source.sql("update notes set tag = tag")
        assert wait_until(lambda: rows()[1] == ("b", "x") and (2 in rows() or len(rejects()) > 2), 60), (rows(), rejects())
    expect(rows().get(2) == ("c", "y"), f"the table has {rows()}, and the update of row 2 is a reject: {rejects()[-1]}")


main(case)
