# takes: 40
"""docs/kafka.md: an event that can't become a row is refused, and Connect goes on from there once the table is mended. The source gains a column, and a row with a large value is inserted.
As a reject, that row was lost even to later updates. No event may pass it, and none may be lost. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, is_waiting, mirror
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
        source.send_whole_rows()
        connect(c)
        assert wait_until(rows, 120)
        source.sql("insert into notes values (0, 'streamed')")
        assert wait_until(lambda: 0 in rows(), 60)
        before = rows()
        source.sql("alter table notes add tag text; update notes set body = repeat('b', 3000), tag = 'x' where id = 1; insert into notes values (2, repeat('c', 3000), 'y')")
        source.sql("delete from notes where id = 0")  # This one would fit.
        expect(wait_until(lambda: is_waiting(c, 'no column "tag"'), 60), "the status page does not say what to change")
        wait_until(lambda: rows() != before, 3)
        expect(rows() == before and not rejects(), f"after the refusal the table has {rows()} and the rejects {rejects()}")
        assert c.cli("add-column", "notes", "tag:string").returncode == 0
        expect(wait_until(lambda: rows() == {1: ("b", "x"), 2: ("c", "y")}, 120), f"once it is mended, the table has {rows()}")


main(case)
