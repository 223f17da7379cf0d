"""docs/kafka.md: Debezium keeps a keyed table equal to its source. If an update leaves a large float8[] alone, Debezium sends null for it,
and the node stored that, with no reject. A node may keep the array, or refuse the event.
The control, which is played first, has REPLICA IDENTITY FULL. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, expect_stop, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")

    def after_update(table):
        source.sql(f"update {table} set n = 2")
        wait_until(lambda: c.rows(table, "?where=n.eq.2"), 20)  # A refused event never lands.
        return c.rows(table)[0]

    with Postgres() as source:
        for table in "control", "routes":
            source.sql(f"create table {table} (id bigint primary key, n int, xs float8[]);"
                       f"insert into {table} select 1, 1, array_agg(sin(g)) from generate_series(1, 2000) g")
            mirror(c, table, "n:int", "xs:list<double>")
        source.sql("alter table control replica identity full")
        worker = connect(c)
        assert wait_until(lambda: c.rows("control") and c.rows("routes"), 120)
        whole = c.rows("routes")[0]["xs"]
        assert len(whole) == 2000 and after_update("control") == {"id": 1, "n": 2, "xs": whole}
        xs = after_update("routes")["xs"]
        if xs == whole and not c.rows("routes", "?where=n.eq.2"):
            expect_stop(worker, "REPLICA IDENTITY FULL")
        assert source.sql("select cardinality(xs) from routes") == "2000"
    expect(xs == whole, f"an update of another column has landed, and the array's 2,000 numbers became {str(xs)[:60]}")


main(case)
