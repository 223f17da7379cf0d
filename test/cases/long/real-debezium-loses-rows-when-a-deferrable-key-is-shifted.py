"""docs/kafka.md: Debezium keeps a keyed table equal to its source. With a deferrable primary key, one statement can give a row the key that the next still has.
Debezium sends a delete and a creation for each row, so each delete removes the row that has just taken that key, although its "before" is another row.
A node may get that right, or stop Connect before a row is removed so.
The control shifts the keys to unused ones. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, has_stopped, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")

    def ids(table):
        return sorted(row["id"] for row in c.rows(table))

    with Postgres() as source:
        for table in "control", "stops":
            source.sql(f"""create table {table} (id bigint primary key deferrable, depot text); alter table {table} replica identity full;
                           insert into {table} values (1, 'Leeds'), (2, 'York'), (3, 'Hull')""")
            mirror(c, table, "depot:string")
        worker = connect(c)
        assert wait_until(lambda: ids("control") == ids("stops") == [1, 2, 3], 120)
        source.sql("update control set id = id + 10")
        assert wait_until(lambda: ids("control") == [11, 12, 13], 60)
        source.sql("update stops set id = id + 1")
        wait_until(lambda: ids("stops") == [2, 3, 4] or has_stopped(worker, "NOT DEFERRABLE"), 60)
    removed = [row["id"] for row in c.rows("stops", "?after=0&where=_turntable_deleted.eq.true")]
    stopped_in_time = has_stopped(worker, "NOT DEFERRABLE") and set(removed) <= {1}
    expect(ids("stops") == [2, 3, 4] or stopped_in_time, f"after the shift the table has the keys {ids('stops')} of [2, 3, 4], and has removed {removed}")


main(case)
