# fails: differs from the source in the keys
# needs: kafka
"""guarantees.md: a copy that is built from all the changes is right, or its reader gets an error. The changelog has consumers build theirs anew after finish-upgrade.

That step moves Debezium's events from 16 partitions to partition 0. So a key that changes afterwards has its changes in two partitions, and nodes don't refuse
consumers for that, as they do for a table with two kinds of rows. Every step here is the changelog's. This needs Debian's postgresql and .venv-connect.
With CONTROL=1 the cluster is at format 7 from its start."""
import os

import _known_builds as builds
import harness
from _engines_copy import new_copy
from _specs_debezium import Postgres, connect, expect_equal, mirror, restart
from harness import Cluster, expect, main, wait_until


def case():
    upgrades = not os.environ.get("CONTROL")
    if upgrades:
        builds.build("4b71e2c3")
    c = Cluster("--nodes 1")
    with Postgres() as source:
        source.sql("create table orders (id bigint primary key, status text); insert into orders select n, 'placed' from generate_series(1, 100) n")
        source.send_whole_rows()
        mirror(c, "orders", "status:string")
        worker = connect(c)
        expect_equal(c, source, "orders")
        if upgrades:
            assert builds.restart(c, c.nodes[0], builds.THIS)
            harness.BINARY = builds.THIS
        source.sql("insert into orders values (101, 'placed')")  # Connect saves its place after an event of its stream.
        expect_equal(c, source, "orders")
        worker.terminate()
        worker.wait()
        assert not upgrades or wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 15)
        worker = restart(worker)
        source.sql("update orders set status = 'delivered' where id <= 50; delete from orders where id > 50")
        expect_equal(c, source, "orders")
        worker.kill()
    table, wrong = {row["id"]: row for row in c.rows("orders")}, []
    for kind in "java", "kafka-python":  # Which partition comes first is the client's choice.
        if (copy := new_copy(c, "orders", kind)) not in (None, table):
            stale, kept = sum(copy.get(key) != row for key, row in table.items()), len(copy.keys() - table.keys())
            wrong.append(f"{kind}'s copy has {stale} of the 50 updated rows as they were before, and {kept} of the 51 deleted ones")
    expect(not wrong, f"new consumers got no error: {'; '.join(wrong)}")


main(case)
