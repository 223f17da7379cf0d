"""docs/kafka.md: Debezium keeps a keyed table equal to its source. With its check deferred, a transaction inserts a second row of a key, and then deletes the first.
That delete goes by the key alone. A node may get that right, or stop Connect before the row is lost. The control deletes first. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, has_stopped, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")

    def depots_after(changes):
        assert wait_until(lambda: len(c.rows("stops", "?after=0")) >= changes, 120)
        return [row["depot"] for row in c.rows("stops")]

    with Postgres() as source:
        source.sql("""create table stops (id bigint primary key deferrable initially deferred, depot text); alter table stops replica identity full;
                      insert into stops values (1, 'Leeds')""")
        mirror(c, "stops", "depot:string")
        worker = connect(c)
        assert depots_after(1) == ["Leeds"]
        source.sql("delete from stops where depot = 'Leeds'; insert into stops values (1, 'York')")
        assert depots_after(3) == ["York"]
        source.sql("insert into stops values (1, 'Hull'); delete from stops where depot = 'York'")
        wait_until(lambda: len(c.rows("stops", "?after=0")) >= 5 or has_stopped(worker, "NOT DEFERRABLE"), 60)
        got = depots_after(3)
    expect(got == ["Hull"] or got == ["York"] and has_stopped(worker, "NOT DEFERRABLE"), f"after the replacement the table has {got}")


main(case)
