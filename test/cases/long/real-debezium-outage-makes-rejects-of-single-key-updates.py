# takes: 60
"""docs/guarantees.md: killing a node may cost time, but never a right answer. docs/kafka.md: Debezium keeps a keyed table equal to its source.
Each statement updates the primary key of one row that has a large value. While the node is down their events gather in batches, of which each needs a delete
that another has. After 30 s the node gives up: the old keys are removed, and the new ones become rejects. The reference allows that only
"when one statement updates many primary keys". The control has the same statements without the outage. This needs Debian's postgresql and .venv-connect."""
import time

from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until

ROWS = 20


def case():
    c = Cluster("--nodes 1")

    def ids():
        return {row["id"] for row in c.rows("notes", "?columns=id")}

    def rejects():
        return [reject["error"] for reject in c.call("GET", "/v1/tables/notes/rejects").ok().lines()]

    with Postgres() as source:
        source.sql(f"""create table notes (id bigint primary key, body text); alter table notes alter body set storage external;
                       insert into notes select n, repeat(n || ' ', 2000) from generate_series(1, {ROWS}) n""")
        mirror(c, "notes", "body:string")
        source.send_whole_rows()
        connect(c)
        assert wait_until(lambda: len(ids()) == ROWS, 120)
        for n in range(1, ROWS + 1):
            source.sql(f"update notes set id = id + 100 where id = {n}")
            assert wait_until(lambda n=n: n + 100 in ids(), 60)
        assert not rejects()
        c.kill(*c.nodes)
        for n in range(101, ROWS + 101):
            source.sql(f"update notes set id = id + 100 where id = {n}")
        time.sleep(2)
        c.start(*c.nodes)
        assert c.await_ready()
        wanted = set(range(201, ROWS + 201))
        assert wait_until(lambda: len(wanted - ids()) <= len(rejects()), 150)
    lacking, errors = sorted(wanted - ids()), rejects()
    why = "each of its rejects says that no earlier row was found" if all("no earlier row" in error for error in errors) else errors
    expect(not lacking, f"after the outage the table lacks the rows {lacking}, and {why}")


main(case)
