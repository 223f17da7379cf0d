# takes: 90
# seconds: 500
"""docs/reference/kafka.md: a truncate "removes exactly the rows that came before it there, whichever partition is ahead".
No fault. A job truncates a partitioned table while Debezium's first snapshot has it, so Postgres makes it wait until the snapshot has been read. The truncates overtake the parent's
twins, which then find no twin to take its origin from, and stay for good. It is played with the manual's setup, in which a row comes once. This needs Debian's postgresql and .venv-connect."""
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
        assert wait_until(lambda: len(c.rows("orders", "?limit=1")), 120)
        source.sql("truncate orders")
        source.sql("insert into orders values (0, 'last')")
        assert wait_until(lambda: c.rows("orders", "?where=id.eq.0"), 200, 0.5)

        def version():
            return c.call("GET", "/v1/tables/orders").ok().json()["version"]
        while version() != (time.sleep(8) or version()):
            pass
        wanted = dict(json.loads(source.sql("select json_agg(json_build_array(id, state)) from orders")))
    got = {row["id"]: row["state"] for row in c.rows("orders")}
    assert not c.call("GET", "/v1/tables/orders/rejects").ok().lines()
    outcome = f"after the truncate and one insert the source has {len(wanted)} row, and the table {len(got)}"
    expect(got == wanted, outcome)
    return outcome


main(case)
