# takes: 90
# seconds: 500
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. The reference: "A snapshot's row beats no event".
No fault. Debezium takes its first snapshot of a database that is in use. A partitioned table's rows come twice, and the parent's topic has the longest queue, so the stream's
first events overtake it. A snapshot's rows have a time from Connect's clock, a moment after its position, so they beat the commits of that moment: updates are undone and deleted rows come back.
It is played with the manual's setup, in which a row comes once. This needs Debian's postgresql and .venv-connect."""
import json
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
        connect(c, source=[only("orders")])
        # The shop commits a few hundred times a second. Only the moment in which the snapshot begins matters.
        source.sql("""do $$ begin
            while not exists (select from pg_replication_slots) loop perform pg_sleep(0.002); commit; end loop;
            for n in 1..500 loop
                update orders set state = 'shipped' where id = 2 * n; delete from orders where id = 2 * n - 1; commit; perform pg_sleep(0.002); commit;
            end loop; end $$""")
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
        print(*c.rows("orders", f"?after=0&where=id.eq.{n}&columns=id,state,_turntable_deleted,_turntable_version"), sep="\n")
    outcome = f"of {ROWS - len(wanted) + 1} deletes {len(back)} are undone, and of as many updates {len(stale)}, without a reject"
    expect(not back and not stale, outcome)
    return outcome


main(case)
