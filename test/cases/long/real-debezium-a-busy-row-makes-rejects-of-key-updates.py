# takes: 150
# seconds: 500
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. No fault. One row is updated many times, so its Kafka partition has a queue that takes over 30 s.
Some other rows then get new keys. Those whose deletes are in that queue are given up on, although the queue moves all the time. UPDATES=100 is the control."""
import os
import time

from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until

ROWS, UPDATES = 100, int(os.environ.get("UPDATES", "15000"))


def case():
    c = Cluster("--nodes 1")

    def ids():
        return {row["id"] for row in c.rows("notes", "?columns=id")}

    def rejects():
        return c.call("GET", "/v1/tables/notes/rejects").ok().lines()

    with Postgres() as source:
        source.sql(f"""create table notes (id bigint primary key, views int, body text); alter table notes alter body set storage external;
                       insert into notes select n, 0, repeat(md5(n::text), 80) from generate_series(0, {ROWS}) n""")
        mirror(c, "notes", "views:int", "body:string")
        source.send_whole_rows()
        connect(c)
        assert wait_until(lambda: len(ids()) == ROWS + 1, 120)
        source.sql(f"do $$ begin for n in 1..{UPDATES} loop update notes set views = n where id = 0; commit; end loop; end $$")
        source.sql("update notes set id = id + 1000 where id > 0")
        began, wanted = time.monotonic(), set(range(1001, 1001 + ROWS))
        assert wait_until(lambda: c.rows("notes", "?where=id.eq.0")[0]["views"] == UPDATES and len(wanted - ids()) <= len(rejects()), 350, 1)
    outcome = f"the queue took {time.monotonic() - began:.0f} s, and the table lacks {len(wanted - ids())} of the {ROWS} moved rows"
    expect(wanted <= ids(), outcome)
    return outcome


main(case)
