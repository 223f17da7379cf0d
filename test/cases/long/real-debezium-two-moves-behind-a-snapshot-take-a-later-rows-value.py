# takes: 40
"""docs/kafka.md: Debezium keeps a keyed table equal to its source, also when a primary key is updated. A blocking snapshot is ahead of a stream that lags.
Ann's row moves from key 1 to 9, and on to 2, whose row was deleted. Key 9 then gets Carl's row. The first move takes Carl's essay from the snapshot, and the second carries it to key 2.
The control has the same statements without the snapshot. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until

SNAPSHOT = """insert into signals values ('1', 'execute-snapshot', '{"data-collections": ["public.notes"], "type": "blocking"}')"""


def case():
    c = Cluster("--nodes 1")

    def play(source, table, first, changes):
        assert wait_until(lambda: c.rows(table), 120)
        source.sql(f"""{first}; insert into backlog select from generate_series(1, 20000);
                       update {table} set id = 9 where id = 1; delete from {table} where id = 2; update {table} set id = 2 where id = 9;
                       insert into {table} values (9, repeat('Car', 2000))""")
        assert wait_until(lambda: len(c.rows(table, "?after=0")) >= changes, 120)
        return {row["id"]: row["essay"][:3] for row in c.rows(table)}

    with Postgres() as source:
        source.sql("create table signals (id text primary key, type text, data text); create table backlog (id bigserial primary key)")
        mirror(c, "backlog")
        for words in "create signals id:string:required type:string data:string --key id", "topic set shop.public.signals signals --envelope debezium":
            assert c.cli(*words.split()).returncode == 0
        for table in "control", "notes":
            source.sql(f"""create table {table} (id bigint primary key, essay text); alter table {table} alter essay set storage external;
                           insert into {table} values (1, repeat('Ann', 2000)), (2, repeat('Bob', 2000))""")
            mirror(c, table, "essay:string")
        source.send_whole_rows()
        connect(c, source=["signal.data.collection=public.signals"])
        assert play(source, "control", "select 1", 8) == {9: "Car", 2: "Ann"}
        got = play(source, "notes", SNAPSHOT, 10)
    expect(got == {9: "Car", 2: "Ann"}, f"after the snapshot, row 2 has the essay of {got.get(2)!r}: {got}")


main(case)
