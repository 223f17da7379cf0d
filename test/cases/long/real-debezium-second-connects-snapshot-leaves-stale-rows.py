# takes: 40
"""docs/guarantees.md: nodes refuse every breach of Debezium's setup that they can see. A second Connect is started by mistake. Its snapshot is slow to arrive,
and the first one sends a change meanwhile. The snapshot then replaced the newer row, and once the second was stopped, nobody sent that change again.
This needs Debian's postgresql and .venv-connect."""
import subprocess

from _specs_debezium import (
    Postgres,
    connect,
    expect_equal,
    has_stopped,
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

        # The second one's snapshot waits at an advisory lock, when it has been taken and has read no order yet.
        source.sql("create function pass() returns bool language sql as 'select pg_advisory_lock_shared(1) is not null'")
        gate = subprocess.Popen([f"{source.programs}/psql", "-XqAt", "-h", "127.0.0.1", "-U", "shop", "-d", "postgres"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        print("select pg_advisory_lock(1);", file=gate.stdin, flush=True)
        gate.stdout.readline()
        second = connect(c, source=["slot.name=second", "snapshot.mode=initial_only", "snapshot.select.statement.overrides=public.orders",
                                    "snapshot.select.statement.overrides.public.orders=select * from orders where pass()"])
        assert wait_until(lambda: source.sql("select pid from pg_locks where locktype = 'advisory' and not granted"), 120)

        source.sql("update orders set state = 'paid' where id = 1")
        expect_equal(c, source, "orders")
        saved = source.sql("select pg_current_wal_lsn()")

        def has_saved_its_place():
            source.sql("update orders set state = state where id = 2")
            return source.sql(f"select confirmed_flush_lsn > '{saved}' from pg_replication_slots where slot_name = 'debezium'") == "t"
        assert wait_until(has_saved_its_place, 60, 1)

        gate.communicate()
        assert wait_until(lambda: has_stopped(second, "two Connects") or c.rows("orders", "?where=id.eq.1")[0]["state"] == "new", 60)
        second.kill()
        restart(first)
        source.sql("insert into orders values (3, 'new')")
        assert wait_until(lambda: c.rows("orders", "?where=id.eq.3"), 120)
        expect_equal(c, source, "orders", 5)


main(case)
