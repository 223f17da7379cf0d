"""docs/kafka.md: Debezium keeps a keyed table equal to its source. An event whose value does not fit its column is acknowledged and becomes a reject.
Later events land, so reads give the key's old row beside newer ones, with no error. A node may store the value, refuse the event so that Connect
goes no further, or fail the read. The control, which is played first, is an update that fits. This needs Debian's postgresql and .venv-connect."""
import time

from _specs_debezium import Postgres, connect, expect_equal, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")

    def shown():
        reply = c.call("GET", "/v1/tables/accounts/rows")
        return {row["id"]: row["cents"] for row in reply.lines()} if reply.status == 200 else {}

    with Postgres() as source:
        source.sql("create table accounts (id bigint primary key, cents bigint); alter table accounts replica identity full; insert into accounts values (1, 5)")
        mirror(c, "accounts", "cents:int")
        connect(c)
        assert wait_until(shown, 120)
        source.sql("update accounts set cents = 7")
        assert wait_until(lambda: shown() == {1: 7}, 60), shown()
        source.sql("update accounts set cents = 3000000000")
        for later in range(2, 7):  # Connect notices a refusal only when it sends its next event.
            time.sleep(2)
            source.sql(f"insert into accounts values ({later}, 0)")
        wait_until(lambda: 6 in shown(), 15)
        rows = shown()
        expect(len(rows) == 1 or rows.get(1) == 3_000_000_000, f"the table has later inserts and looks current, but has {rows.get(1)} cents for 3000000000")
        assert c.cli("widen-column", "accounts", "cents", "long").returncode == 0
        expect_equal(c, source, "accounts")


main(case)
