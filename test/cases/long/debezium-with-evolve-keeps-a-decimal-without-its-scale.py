"""docs/kafka.md: Debezium keeps a keyed table equal to its source, and with `--evolve` later schemas add and widen a table's columns.

The source gets a decimal column. The events wait, and the node says to add it "or give the topic --evolve". With the manual's setup, which is JSON with schemas,
that adds no column. The value is rescued as Connect's base64, without its scale, so 12.50 and 1.250 look the same. This needs Debian's postgresql and .venv-connect.
With CONTROL=1 the operator adds the columns."""
import json
import os

from _specs_debezium import Postgres, connect, expect_equal, is_waiting, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        source.sql("create table orders (id bigint primary key); insert into orders values (1)")
        source.send_whole_rows()
        mirror(c, "orders")
        worker = connect(c)
        expect_equal(c, source, "orders")
        source.sql("alter table orders add price numeric(12,2), add weight numeric(12,3); insert into orders values (2, 12.5, 1.25)")
        assert wait_until(lambda: is_waiting(c, "price"), 60)
        if os.environ.get("CONTROL"):
            for column in "price:decimal(12,2)", "weight:decimal(12,3)":
                c.cli("add-column", "orders", column).check_returncode()
        else:
            c.cli("topic", "set", "shop.public.orders", "orders", "--envelope", "debezium", "--evolve")
        got = wait_until(lambda: c.rows("orders", "?where=id.eq.2"), 30)  # To go on waiting would be right too.
        worker.kill()
    expect(not got or "12.5" in json.dumps(got) and "1.25" in json.dumps(got), f"Postgres has the price 12.50 and the weight 1.250, and the table {got}")


main(case)
