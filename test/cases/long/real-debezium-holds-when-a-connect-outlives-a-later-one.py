# takes: 40
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. A second Connect is started by mistake, takes a snapshot, and is stopped. Its rows beat the first one's events.
So the first must stop, and must bring every change when it is restarted. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import (
    Postgres,
    connect,
    expect_equal,
    expect_stop,
    mirror,
    restart,
)
from harness import Cluster, main, wait_until


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        source.sql("create table orders (id bigint primary key, state text); insert into orders values (1, 'new'), (2, 'new')")
        source.send_whole_rows()
        mirror(c, "orders", "state:string")
        first = connect(c, worker=["offset.flush.interval.ms=100"])
        expect_equal(c, source, "orders")
        source.sql("insert into orders values (3, 'new')")
        expect_equal(c, source, "orders")
        second = connect(c, source=["slot.name=second"])
        assert wait_until(lambda: len(c.rows("orders", "?after=0")) == 6, 120)
        second.kill()
        second.wait()
        source.sql("update orders set state = 'paid' where id = 1; delete from orders where id = 2")
        expect_stop(first, "restart this one")
        restart(first)
        expect_equal(c, source, "orders")


main(case)
