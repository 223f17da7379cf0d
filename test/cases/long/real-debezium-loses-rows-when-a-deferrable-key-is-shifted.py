# fails: after the shift the table has the keys \[4\] of \[2, 3, 4\], and 0 rejects
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. With a deferrable primary key, one statement can give a row the key that the next still has.
Debezium sends a delete and a creation for each row, so each delete removes the row that has just taken that key, although its "before" is another row.
The control shifts the keys to unused ones. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror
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
        connect(c)
        assert wait_until(lambda: ids("control") == ids("stops") == [1, 2, 3], 120)
        source.sql("update stops set id = id + 1; update control set id = id + 10")
        assert wait_until(lambda: ids("control") == [11, 12, 13], 60)
        wait_until(lambda: len(c.rows("stops", "?after=0")) >= 9, 10)
    rejects = c.call("GET", "/v1/tables/stops/rejects").ok().lines()
    expect(ids("stops") == [2, 3, 4], f"after the shift the table has the keys {ids('stops')} of [2, 3, 4], and {len(rejects)} rejects")


main(case)
