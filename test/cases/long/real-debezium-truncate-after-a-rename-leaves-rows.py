"""docs/kafka.md: Debezium keeps a keyed table equal to its source. The source's table is renamed, its new topic is led to the same table, and it is truncated.
The rows that were last written under the old name pass for another table's, and stay. The control is the row that is written under the new name.
This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")

    def ids():
        return sorted(row["id"] for row in c.rows("orders"))

    with Postgres() as source:
        source.sql("create table orders (id bigint primary key); insert into orders values (1)")
        mirror(c, "orders")
        source.send_whole_rows()
        connect(c)
        assert wait_until(lambda: ids() == [1], 120)
        new_topic = "topic", "set", "shop.public.sales", "orders", "--envelope", "debezium"
        expect("one topic" in c.cli(*new_topic).stderr, "the table has got a second topic")
        assert c.cli("topic", "delete", "shop.public.orders").returncode == 0 and c.cli(*new_topic).returncode == 0
        source.sql("alter table orders rename to sales; insert into sales values (2)")
        assert wait_until(lambda: ids() == [1, 2], 60)
        source.sql("truncate sales")
        assert wait_until(lambda: 2 not in ids(), 60)
    expect(not ids(), f"the truncate left the rows {ids()}")


main(case)
