"""docs/guarantees.md: nodes refuse every breach of Debezium's setup that they can see. Without REPLICA IDENTITY FULL, an update of the key sends null for a large float8[].
The events did not show that if a transform drops their headers, if the column is json, or if a NOT NULL column has an unusual stand-in. The table's row does.
The control has whole rows, of which one has no array. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, has_stopped, log_of, mirror, only
from harness import Cluster, expect, main, wait_until

DROPS_HEADERS = ["transforms=drop", "transforms.drop.type=org.apache.kafka.connect.transforms.DropHeaders", "transforms.drop.headers=__debezium.newkey,__debezium.oldkey"]
TABLES = "control", "unlogged"


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        for table in TABLES:
            source.sql(f"create table {table} (id bigint primary key, opens timetz not null, xs float8[]);"
                       f"insert into {table} select 1, '08:00+00', array_agg(sin(g)) from generate_series(1, 2000) g")
            mirror(c, table, "opens:string", "xs:json")
        source.sql("alter table control replica identity full; insert into control values (2, '09:00+00', null); create publication dbz_publication for all tables")
        workers = {table: connect(c, source=[only(table), f"slot.name={table}", *DROPS_HEADERS]) for table in TABLES}
        assert wait_until(lambda: all(map(c.rows, TABLES)), 120), [log_of(worker)[:400] for worker in workers.values()]

        def lengths(table):
            return {row["id"]: len(row["xs"] or []) for row in c.rows(table)}

        def after_move(table):
            source.sql(f"update {table} set id = id + 10; insert into {table} values (99, '10:00+00')")
            assert wait_until(lambda: 99 in lengths(table) or has_stopped(workers[table], "REPLICA IDENTITY FULL"), 60)
            return lengths(table)

        expect(after_move("control") == {11: 2000, 12: 0, 99: 0}, f"with whole rows, the table has {lengths('control')}: {log_of(workers['control'])[:400]}")
        expect(2000 in after_move("unlogged").values(), f"after an update of the key, the arrays have the lengths {lengths('unlogged')}")


main(case)
