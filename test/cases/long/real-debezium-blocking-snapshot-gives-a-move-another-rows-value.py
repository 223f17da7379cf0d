# takes: 40
"""docs/kafka.md: Debezium keeps a keyed table equal to its source, also when a primary key is updated. A blocking snapshot is ahead of a stream that lags.
The stream then moves key 1 to 2, and the move takes its large value from the snapshot's row 1, which is a later row of that key. Nothing is rejected.
The control has the same statements without the snapshot. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until

SNAPSHOT = """insert into signals values ('1', 'execute-snapshot', '{"data-collections": ["public.notes"], "type": "blocking"}')"""


def case():
    c = Cluster("--nodes 1")

    def play(source, table, first, changes):
        assert wait_until(lambda: c.rows(table), 120)
        source.sql(f"""{first}; insert into backlog select from generate_series(1, 20000);
                       update {table} set id = 2; insert into {table} values (1, repeat('Bob', 2000))""")
        assert wait_until(lambda: len(c.rows(table, "?after=0")) >= changes, 120)
        return {row["id"]: row["essay"][:3] for row in c.rows(table)}

    with Postgres() as source:
        source.sql("create table signals (id text primary key, type text, data text); create table backlog (id bigserial primary key)")
        mirror(c, "backlog")
        for words in "create signals id:string:required type:string data:string --key id", "topic set shop.public.signals signals --envelope debezium":
            assert c.cli(*words.split()).returncode == 0
        for table in "control", "notes":
            source.sql(f"""create table {table} (id bigint primary key, essay text); alter table {table} alter essay set storage external;
                           insert into {table} values (1, repeat('Ann', 2000))""")
            mirror(c, table, "essay:string")
        source.send_whole_rows()
        connect(c, source=["signal.data.collection=public.signals"])
        assert play(source, "control", "select 1", 4) == {1: "Bob", 2: "Ann"}
        got = play(source, "notes", SNAPSHOT, 6)
    expect(got == {1: "Bob", 2: "Ann"}, f"after the snapshot, row 2 has the essay of {got.get(2)!r}: {got}")


main(case)
