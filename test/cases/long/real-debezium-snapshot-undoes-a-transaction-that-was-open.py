# takes: 90
# seconds: 500
"""The second way to real-debezium-snapshot-of-a-partitioned-table-undoes-changes: a transaction is open when the snapshot begins, and commits during it. The slot exists already,
as after a restart of Connect. Its events have a later time than the snapshot, but a lower position, so the parent's late twins beat them too.
It is played with the manual's setup, in which a row comes once. This needs Debian's postgresql and .venv-connect."""
import json
import subprocess
import time

from _specs_debezium import Postgres, connect, mirror, only
from harness import Cluster, expect, main, wait_until

ROWS, PARTS = 10000, 12


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        source.sql("create table orders (id bigint primary key, state text) partition by hash (id);"
                   + "".join(f"create table orders_{n} partition of orders for values with (modulus {PARTS}, remainder {n});" for n in range(PARTS))
                   + f"insert into orders select generate_series(1, {ROWS}), 'new'")
        mirror(c, "orders", "state:string")
        source.send_whole_rows()
        source.sql("select pg_create_logical_replication_slot('debezium', 'pgoutput')")
        job = subprocess.Popen([f"{source.programs}/psql", "-Xq", "-h", "127.0.0.1", "-U", "shop", "-d", "postgres"], stdin=subprocess.PIPE, text=True)
        print("begin; update orders set state = 'shipped' where id <= 200 and id % 2 = 0; delete from orders where id <= 200 and id % 2 = 1;", file=job.stdin, flush=True)
        connect(c, source=[only("orders")])
        assert wait_until(lambda: c.rows("orders", "?limit=1"), 120)
        job.communicate("commit;\n")
        source.sql("insert into orders values (0, 'last')")
        assert wait_until(lambda: c.rows("orders", "?where=id.eq.0"), 200, 0.5)

        def version():
            return c.call("GET", "/v1/tables/orders").ok().json()["version"]
        while version() != (time.sleep(8) or version()):
            pass
        wanted = dict(json.loads(source.sql("select json_agg(json_build_array(id, state)) from orders")))
    got = {row["id"]: row["state"] for row in c.rows("orders")}
    assert not c.call("GET", "/v1/tables/orders/rejects").ok().lines()
    back, stale = sorted(got.keys() - wanted.keys()), [n for n in wanted if got.get(n) != wanted[n]]
    for n in back[:1] + stale[:1]:
        print(*c.rows("orders", f"?after=0&where=id.eq.{n}&columns=id,state,_turntable_deleted,_turntable_version,_turntable_source"), sep="\n")
    outcome = f"of {ROWS - len(wanted) + 1} deletes {len(back)} are undone, and of as many updates {len(stale)}, without a reject"
    expect(not back and not stale, outcome)
    return outcome


main(case)
