"""docs/kafka.md: Debezium keeps a keyed table equal to its source, with the converter's schemas on. A node's restart may cost time, but never a right answer.
Kafka Connect puts the key's schema into the record's key. So once the source's id has gone from int to bigint, each key's events go to another partition.
After a backlog they overtake that key's earlier events, and the last to land wins, although each has its place in Postgres's log.
The control has the same statements and restart, without the alteration. This needs Debian's postgresql and .venv-connect."""
import time

from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until

ROWS, KEPT = 300, 200


def case():
    c, wrong = Cluster("--nodes 1"), {}

    def count_wrong(table):
        rows = c.rows(table)
        return KEPT - sum(row["state"] == "sent" for row in rows), sum(row["id"] > KEPT for row in rows)

    def play(source, table, alteration):
        assert wait_until(lambda: len(c.rows(table)) == ROWS, 120)
        c.kill(*c.nodes)
        source.sql(f"update {table} set state = 'paid'")
        source.sql(alteration)
        source.sql(f"update {table} set state = 'sent' where id <= {KEPT}; delete from {table} where id > {KEPT}")
        time.sleep(2)
        c.start(*c.nodes)
        assert c.await_ready()
        wait_until(lambda: count_wrong(table) == (0, 0) or len(c.rows(table, "?after=0")) >= 3 * ROWS, 120)
        wrong[table] = count_wrong(table)

    with Postgres() as source:
        for table in "control", "widened":
            source.sql(f"create table {table} (id int primary key, state text); insert into {table} select generate_series(1, {ROWS}), 'new'")
            mirror(c, table, "state:string")
        source.send_whole_rows()
        connect(c, worker=["value.converter.replace.null.with.default=false"])
        play(source, "control", "select 1")
        play(source, "widened", "alter table widened alter id type bigint")
    assert wrong["control"] == (0, 0), wrong
    (stale, back), rejects = wrong["widened"], c.call("GET", "/v1/tables/widened/rejects").ok().lines()
    expect(not stale and not back, f"after the key was widened, {stale} of {KEPT} rows are stale and {back} deleted rows are back, with {len(rejects)} rejects")


main(case)
