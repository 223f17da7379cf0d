# takes: 50
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. Debezium loses its connection to Postgres while the store is paused, and sends its last transaction again, through the same producer.
The node took the repeat for a second row with the same key, and stopped Connect. This needs Debian's postgresql and .venv-connect."""
import time

from _specs_debezium import Postgres, connect, expect_equal, mirror
from harness import Cluster, main, wait_until


def case():
    c = Cluster("--nodes 1")

    def sender():
        return source.sql("select pid from pg_stat_replication where sent_lsn is not null")

    with Postgres() as source:
        source.sql("create table orders (id bigint primary key, n int); insert into orders select n, 0 from generate_series(1, 3) n")
        source.send_whole_rows()
        mirror(c, "orders", "n:int")
        connect(c, source=["retriable.restart.connector.wait.ms=1000"])
        expect_equal(c, source, "orders")
        source.sql("insert into orders values (4, 0)")
        expect_equal(c, source, "orders")
        time.sleep(3)  # Connect saves its place.
        c.pause(*c.names("store"))
        source.sql("update orders set n = n + 1")
        time.sleep(3)
        first = sender()
        source.sql(f"select pg_terminate_backend({first})")
        assert wait_until(lambda: sender() not in ("", first), 60, 0.5)
        c.resume(*c.names("store"))
        assert c.await_ready()
        source.sql("insert into orders values (5, 0)")
        expect_equal(c, source, "orders", 60)
        assert len(c.rows("orders", "?after=0&where=id.eq.2")) == 3, "the update has not come twice"


main(case)
