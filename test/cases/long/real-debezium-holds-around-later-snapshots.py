# takes: 60
"""docs/kafka.md: with the manual's setup, Debezium keeps a keyed table equal to its source. A partitioned table is truncated after a blocking snapshot, and another after an incremental one.
Two rows with large values swap their keys while a snapshot is ahead of the stream. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, expect_equal, mirror, only
from harness import Cluster, main, wait_until

KINDS = "blocking", "incremental"


def snapshot(table, kind):
    return f"""insert into signals values (gen_random_uuid(), 'execute-snapshot', '{{"data-collections": ["public.{table}"], "type": "{kind}"}}');"""


def case():
    c = Cluster("--nodes 1")

    def await_changes(table, count):
        assert wait_until(lambda: len(c.rows(table, "?after=0&columns=id")) >= count, 120, 0.5), table

    with Postgres() as source:
        for table in KINDS:
            source.sql(f"create table {table} (id bigint primary key, state text) partition by hash (id);"
                       + "".join(f"create table {table}_{n} partition of {table} for values with (modulus 4, remainder {n});" for n in range(4))
                       + f"insert into {table} select generate_series(1, 300), 'new'")
            mirror(c, table, "state:string")
        source.sql("""create table signals (id text primary key, type text, data text); create table backlog (id bigserial primary key);
                      create table swap (id bigint primary key, essay text); alter table swap alter essay set storage external;
                      insert into swap values (1, repeat('Ann', 2000)), (2, repeat('Bob', 2000))""")
        mirror(c, "backlog")
        mirror(c, "swap", "essay:string")
        for words in "create signals id:string:required type:string data:string --key id", "topic set shop.public.signals signals --envelope debezium":
            assert c.cli(*words.split()).returncode == 0
        source.send_whole_rows()
        connect(c, source=["signal.data.collection=public.signals", only(*KINDS, "signals", "backlog", "swap")])
        for table in KINDS:
            expect_equal(c, source, table)
            source.sql(snapshot(table, table))
            await_changes(table, 600)
            source.sql(f"truncate {table}; insert into {table} values (7, 'after')")
            expect_equal(c, source, table)
        source.sql(snapshot("swap", "blocking") + "insert into backlog select from generate_series(1, 5000);"
                   "update swap set id = 9 where id = 1; update swap set id = 1 where id = 2; update swap set id = 2 where id = 9")
        await_changes("swap", 10)
        expect_equal(c, source, "swap")


main(case)
