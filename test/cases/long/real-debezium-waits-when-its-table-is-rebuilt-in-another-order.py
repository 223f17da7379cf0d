# fails: to another column
# takes: 60
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. The source's table is replaced by one whose columns have another order.
Its events look like those of a swap of two names, so they wait. This needs Debian's postgresql and .venv-connect. With CONTROL=1 the order stays."""
import os

from _specs_debezium import Postgres, connect, expect_equal, mirror, only
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    order = "id bigint primary key, " + ("a int, b int" if os.environ.get("CONTROL") else "b int, a int")
    with Postgres() as source:
        source.sql(f"create table pairs (id bigint primary key, a int, b int); create table rebuilt ({order}); insert into pairs values (0, 1, 2)")
        source.send_whole_rows()
        mirror(c, "pairs", "a:int", "b:int")
        connect(c, source=[only("pairs")])
        expect_equal(c, source, "pairs")
        source.sql("".join(f"insert into pairs values ({n}, 1, 2);" for n in range(1, 30)) + "insert into rebuilt (id, b, a) select id, b, a from pairs;"
                   "drop table pairs; alter table rebuilt rename to pairs; insert into pairs (id, a, b) values (30, 1, 2)")
        expect(wait_until(lambda: len(c.rows("pairs")) == 31, 40, 0.5), f"the events wait: {c.call('GET', '/v1/status').json()['refusals']}")
        expect_equal(c, source, "pairs")


main(case)
