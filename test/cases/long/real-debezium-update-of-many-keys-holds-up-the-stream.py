# takes: 90
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. One statement renumbers a small table with an ordinary primary key and no large values.
Each batch then waits for the one before it and looks up its old keys, so the stream is many times slower than on 143dcc3b, and the connector's other tables
wait behind it. The control makes as many events with a delete and an insert. This needs Debian's postgresql and .venv-connect."""
import time

from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until

ROWS = 10000


def case():
    c = Cluster("--nodes 1")

    def await_ids_above(lowest):
        assert wait_until(lambda: len(c.rows("orders", f"?where=id.gt.{lowest}&columns=id")) == ROWS, 200, 1)

    def seconds(source, statement, lowest):
        began = time.monotonic()
        source.sql(statement)
        await_ids_above(lowest)
        return time.monotonic() - began

    with Postgres() as source:
        source.sql(f"create table orders (id bigint primary key, state text); insert into orders select generate_series(1, {ROWS}), 'new'")
        mirror(c, "orders", "state:string")
        source.send_whole_rows()
        connect(c)
        await_ids_above(0)
        control = seconds(source, f"with old as (delete from orders returning *) insert into orders select id + {ROWS}, state from old", ROWS)
        took = seconds(source, f"update orders set id = id + {ROWS}", 2 * ROWS)
    outcome = f"the update of {ROWS} keys took {took:.0f} s to arrive, and their delete and insert {control:.0f} s"
    expect(took < max(15, 4 * control), outcome)
    return outcome


main(case)
