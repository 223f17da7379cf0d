"""docs/kafka.md: Debezium keeps a keyed table equal to its source. One transaction empties a table, inserts a row as it was before, and updates its ordinary
primary key. The move's delete is taken for that of a displaced row, so the old key stays. That happens after a truncate if the earlier row came from
an incremental snapshot, and if the table was dropped and made again. 143dcc3b had both right. The control is truncated without such a snapshot.
This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until

CREATE = "create table {0} (id bigint primary key, depot text); alter table {0} replica identity full"


def case():
    c = Cluster("--nodes 1")

    def ids_after(table, changes):
        assert wait_until(lambda: len(c.rows(table, "?after=0")) >= changes, 120)
        return sorted(row["id"] for row in c.rows(table))

    def reload(source, table, empty, changes):
        source.sql(f"{empty.format(table)}; insert into {table} values (1, 'Leeds'); update {table} set id = 2")
        return ids_after(table, changes)

    with Postgres() as source:
        source.sql("create table signals (id text primary key, type text, data text)")
        for words in "create signals id:string:required type:string data:string --key id", "topic set shop.public.signals signals --envelope debezium":
            assert c.cli(*words.split()).returncode == 0
        for table in "control", "snapped", "recreated":
            source.sql(f"{CREATE.format(table)}; insert into {table} values (1, 'Leeds')")
            mirror(c, table, "depot:string")
        connect(c, source=["signal.data.collection=public.signals"])
        assert ids_after("snapped", 1) == [1]
        source.sql("""insert into signals values ('1', 'execute-snapshot', '{"data-collections": ["public.snapped"]}')""")
        assert ids_after("snapped", 2) == [1]
        assert reload(source, "control", "truncate {0}", 5) == [2]
        got = {"snapped": reload(source, "snapped", "truncate {0}", 6), "recreated": reload(source, "recreated", "drop table {0};" + CREATE, 4)}
    doubled = [table for table, ids in got.items() if ids == [1, 2]]
    expect(all(ids == [2] for ids in got.values()), f"Postgres has [2], and these have [1, 2]: {doubled}, of {got}")


main(case)
