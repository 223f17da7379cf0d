"""docs/kafka.md forbids a deferrable primary key, and nodes refuse what shows one. These two histories have the same events as others with an ordinary key:
a shift of rows that differ only in their keys, and a second row of a key that is inserted and deleted again. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, expect_equal, has_stopped, mirror
from harness import Cluster, expect, main, wait_until

HISTORIES = {"equal": "update equal set id = id + 1", "twin": "insert into twin values (1, 'York'); delete from twin where depot = 'York'"}


def case():
    c = Cluster("--nodes 1")

    def ids(table):
        return {row["id"] for row in c.rows(table)}

    with Postgres() as source:
        for table in HISTORIES:
            source.sql(f"create table {table} (id bigint primary key deferrable initially deferred, depot text); insert into {table} select generate_series(1, 3), 'Leeds'")
            mirror(c, table, "depot:string")
        source.send_whole_rows()
        worker = connect(c)
        for table in HISTORIES:
            expect_equal(c, source, table)
        for table, history in HISTORIES.items():
            source.sql(f"{history}; insert into {table} values (9)")
        assert wait_until(lambda: all(9 in ids(table) for table in HISTORIES) or has_stopped(worker, "NOT DEFERRABLE"), 60)
        lacking = {table: sorted(set(map(int, source.sql(f"select id from {table}").split())) - ids(table)) for table in HISTORIES}
    expect(has_stopped(worker, "NOT DEFERRABLE") or not any(lacking.values()), f"Connect runs, and the tables lack the keys {lacking}")


main(case)
