"""docs/kafka.md: Debezium keeps a keyed table equal to its source, and an event with a field that has no column is refused until the table fits.

The source renames a column, and gives its name to a new one. The events wait, and the operator makes the same two changes, in the same order.
After the first, the table takes both fields for one column, and keeps whichever is not null. So the new column's values land in the old one for good.
This needs Debian's postgresql and .venv-connect. With CONTROL=1 the new column has a name of its own."""
import os
import time

from _specs_debezium import Postgres, connect, expect_equal, is_waiting, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c, new = Cluster("--nodes 1"), "price_in_euros" if os.environ.get("CONTROL") else "price"
    with Postgres() as source:
        source.sql("create table orders (id bigint primary key, price bigint); insert into orders values (1, 100)")
        source.send_whole_rows()
        mirror(c, "orders", "price:long")
        worker = connect(c)
        expect_equal(c, source, "orders")
        source.sql(f"alter table orders rename price to price_in_pounds; alter table orders add {new} bigint")
        source.sql(f"insert into orders (id, {new}) values (2, 250)")
        assert wait_until(lambda: is_waiting(c, "price"), 60)
        c.cli("rename-column", "orders", "price", "price_in_pounds").check_returncode()
        time.sleep(3)  # The operator types the next command.
        c.cli("add-column", "orders", f"{new}:long").check_returncode()
        source.sql(f"insert into orders (id, {new}) values (3, 300)")
        assert wait_until(lambda: len(c.rows("orders")) == 3, 60)
        worker.kill()
    got, wanted = c.rows("orders", "?where=id.eq.2"), [{"id": 2, "price_in_pounds": None, new: 250}]
    expect(got == wanted, f"Connect has caught up with no error. Postgres has {wanted}, and the table {got}")


main(case)
