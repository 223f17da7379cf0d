# takes: 60
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. Connect is not stopped for finish-upgrade, and has events for 16 partitions in its buffer when it learns that there is one.
It may stop, or go on with the right rows. But it kept those events for ever, and sent later ones past them. This needs Debian's postgresql and .venv-connect."""
import time

import _known_builds as builds
import harness
from _specs_debezium import Postgres, connect, expect_equal, log_of, mirror, restart
from harness import Cluster, expect, main, wait_until


def case():
    builds.build("4b71e2c3")
    c = Cluster("--nodes 1")
    with Postgres() as source:
        source.sql("create table orders (id bigint primary key, n int); insert into orders select n, 0 from generate_series(1, 100) n")
        source.send_whole_rows()
        mirror(c, "orders", "n:int")
        worker = connect(c)
        expect_equal(c, source, "orders")
        assert builds.restart(c, c.nodes[0], builds.THIS)
        harness.BINARY = builds.THIS
        source.sql("update orders set n = 1")
        expect_equal(c, source, "orders")
        assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 15)
        c.kill(*c.nodes)
        source.sql("update orders set n = 2")
        time.sleep(3)
        c.start(*c.nodes)
        assert c.await_ready()
        time.sleep(10)
        source.sql("insert into orders values (0, 2)")
        assert wait_until(lambda: "Task is being killed" in log_of(worker) or c.rows("orders", "?where=id.eq.0"), 60)
        if "Task is being killed" in log_of(worker):
            restart(worker)
        else:
            stale = lambda: c.rows("orders", "?where=n.eq.1")
            expect(wait_until(lambda: not stale(), 20), f"a later event has landed and Connect runs, but {len(stale())} of 100 rows are stale")
        expect_equal(c, source, "orders")


main(case)
