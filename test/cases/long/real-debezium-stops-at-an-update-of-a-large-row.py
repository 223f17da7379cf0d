# takes: 40
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. With whole rows, an update's event has its row twice. So one of 600 kB,
which an earlier setup could copy, was too large for Connect's producer, which stopped for good. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, expect_equal, mirror
from harness import Cluster, main


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        source.sql("create table notes (id bigint primary key, n int, body text); insert into notes select 1, 0, string_agg(md5(n::text), '') from generate_series(1, 19000) n")
        source.send_whole_rows()
        mirror(c, "notes", "n:int", "body:string")
        connect(c)
        expect_equal(c, source, "notes")
        for change in "update notes set n = 1", "insert into notes select 2, 0, repeat(body, 12) from notes", "update notes set n = 2":
            source.sql(change)
            expect_equal(c, source, "notes", 40)


main(case)
