# takes: 40
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. A row's text is that of Debezium's placeholder, which any user of the source's application can type.
That stopped Connect for good, and a new copy stopped at the same row. Where the text is new in a row it has two readings, and must stop Connect with a message that has both. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, expect_equal, expect_stop, mirror
from harness import Cluster, main

TEXT = "'__debezium_unavailable_value'"


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        source.sql(f"create table notes (id bigint primary key, n int, body text); insert into notes values (1, 0, {TEXT}), (2, 0, 'a')")
        source.send_whole_rows()
        mirror(c, "notes", "n:int", "body:string")
        worker = connect(c)
        expect_equal(c, source, "notes", 60)
        for change in "update notes set n = 1", "delete from notes where id = 1":
            source.sql(change)
            expect_equal(c, source, "notes", 30)
        source.sql(f"update notes set body = {TEXT}")
        expect_stop(worker, "or has the text of Debezium's placeholder")


main(case)
