# takes: 90
# seconds: 600
"""docs/kafka.md: Debezium keeps a keyed table equal to its source, and no refusal may stop a healthy Connect. One producer, with heartbeats and transaction markers,
lives through transactions that touch one key many times, odd names, idleness, a paused node, a renamed and a swapped table, and a restore. This needs Debian's postgresql and .venv-connect."""
import time

from _durability_parts import lose_catalog, must, start, tool
from _specs_debezium import Postgres, connect, expect_equal, log_of, mirror
from harness import Cluster, expect, main, wait_until

ODD = {'"Order Lines"': "Order_Lines", '"a.b-c$"': "a.b-c_", '"o\'k"': "o_k", '"größe"': "gr__e"}
BUSY = """begin; insert into notes values (9, 0, repeat(md5('9'), 200)); update notes set n = n + 1; update notes set n = n + 1; savepoint s; update notes set n = -1; rollback to s;
          update notes set id = 10 where id = 9; update notes set body = body || 'x' where id = 10; update notes set n = n; delete from notes where id = 10;
          insert into notes values (2, 0, '') on conflict (id) do update set n = notes.n + 1;
          update kinds set n = n + 1; update kinds set n = n + 1, f = 'NaN'; update kinds set n = n + 1, f = '-0', id = -id; update kinds set n = n + 1, f = 'Infinity'; commit"""
KINDS = {"f float8": "json", "j json": "string", "jb jsonb": "string", "b bytea": "binary", "xs float8[]": "list<double>", "ts text[]": "list<string>",
         "ns int[]": "list<int>", "us uuid[]": "list<string>", "x xml": "string", "c char(4000)": "string"}


def case():
    c = Cluster("--nodes 3", epoch_length="1s")

    def cli(*words):
        done = c.cli(*words)
        assert done.returncode == 0, done.stderr

    def trouble():
        return f"{c.call('GET', '/v1/status').json()['refusals']} {log_of(worker)[:600]}"

    def is_right(after):
        print(after)
        source.sql(BUSY)
        expect_equal(c, source, "notes", 90)
        n = int(source.sql("select n from kinds"))
        expect(wait_until(lambda: [row["n"] for row in c.rows("kinds")] == [n], 40) and "Task is being killed" not in log_of(worker), f"after {after}: {trouble()}")
        expect(all(row[name] == first[name] for row in c.rows("kinds") for name in first.keys() - {"id", "n", "f"}), f"after {after}, a large value has changed")

    with Postgres() as source:
        source.sql(f"""create table notes (id bigint primary key, n int not null default 7, body text); alter table notes alter body set storage external;
            insert into notes values (1, 0, repeat(md5('1'), 200)); create table kinds (id bigint primary key, n int, {",".join(KINDS)});
            insert into kinds select 1, 0, 0, json_agg(md5(g::text)), jsonb_object_agg(md5(g::text), g), string_agg(sha256(g::text::bytea), ''), array_agg(sin(g)), array_agg(md5(g::text)),
            array_agg(hashint4(g)), array_agg(md5(g::text)::uuid), xmlelement(name a, string_agg(md5(g::text), '')), left(string_agg(md5(g::text), ''), 3900) from generate_series(1, 900) g""")
        for i, (name, topic) in enumerate(ODD.items()):
            source.sql(f"create table {name} (id bigint primary key); insert into {name} values (1)")
            cli("create", f"odd{i}", "id:long:required", "--key", "id")
            cli("topic", "set", f"shop.public.{topic}", f"odd{i}", "--envelope", "debezium")
        source.send_whole_rows()
        mirror(c, "notes", "n:int", "body:string")
        mirror(c, "kinds", "n:int", *(f"{column.split()[0]}:{kind}" for column, kind in KINDS.items()))
        cli("topic", "set", "__debezium-heartbeat.shop", "beats", "--evolve")
        cli("topic", "set", "shop.transaction", "markers", "--evolve")
        worker = connect(c, worker=["bootstrap.servers=" + ",".join(c.parts[node]["kafka"] for node in c.nodes), "producer.connections.max.idle.ms=3000"],
                         source=["heartbeat.interval.ms=5000", "provide.transaction.metadata=true"])
        expect_equal(c, source, "notes")
        assert wait_until(lambda: c.rows("kinds"), 60), trouble()
        [first] = c.rows("kinds")
        is_right("the snapshot")
        assert wait_until(lambda: c.rows("odd3"), 60)
        cli("topic", "delete", "shop.public.gr__e")  # Debezium 3.1 spells that name otherwise in its stream.
        cli("topic", "set", "shop.public.gr____e", "odd3", "--envelope", "debezium")
        for i, name in enumerate(ODD):
            source.sql(f"truncate {name}; insert into {name} values (2), (3); delete from {name} where id = 3")
            expect(wait_until(lambda: c.rows(f"odd{i}") == [{"id": 2}], 30), f"{name} is not copied: {trouble()}")  # noqa: B023
        time.sleep(20)
        is_right("twenty idle epochs")
        c.pause(*c.nodes)
        source.sql(BUSY)
        time.sleep(35)  # The producer's requests time out.
        c.resume(*c.nodes)
        assert c.await_ready()
        is_right("a pause")
        cli("rename", "notes", "former")
        source.sql(BUSY)
        time.sleep(2)
        cli("rename", "former", "notes")
        is_right("a rename and its undoing")
        c.kill(*c.nodes)
        source.sql(BUSY)
        lose_catalog(c)
        must(tool(c, "restore"))
        start(c)
        is_right("a restore")
        cli("create", "fresh", "id:long:required", "n:int", "body:string", "--key", "id")
        cli("rename", "notes", "former")
        cli("rename", "fresh", "notes")
        is_right("a swap")


main(case)
