"""docs/kafka.md: a table takes one topic of Debezium's. If the topics of a Postgres table's partitions led to one table, a truncate of one partition, as for an old year,
would remove the rows of all. So the second topic is refused, and each partition gets a table. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror, only
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")

    def ids():
        return sorted(row["id"] for part in ("old", "new") for row in c.rows(f"orders_{part}"))

    with Postgres() as source:
        source.sql("""create table orders (id bigint primary key) partition by range (id);
                      create table orders_old partition of orders for values from (1) to (3);
                      create table orders_new partition of orders for values from (3) to (9);
                      insert into orders values (1), (2), (3), (4)""")
        source.sql("alter table orders_old replica identity full; alter table orders_new replica identity full")
        mirror(c, "orders_old")
        expect("one topic" in c.cli("topic", "set", "shop.public.orders_new", "orders_old", "--envelope", "debezium").stderr, "a table has got a second topic")
        mirror(c, "orders_new")
        connect(c, source=[only("orders_old", "orders_new")])
        assert wait_until(lambda: ids() == [1, 2, 3, 4], 120)
        source.sql("delete from orders_old where id = 1")
        assert wait_until(lambda: ids() == [2, 3, 4], 60)
        source.sql("truncate orders_old")
        assert wait_until(lambda: 2 not in ids(), 60)
        assert source.sql("select id from orders order by id").split() == ["3", "4"]
    left = [n for n in ids() if n > 2]
    expect(left == [3, 4], f"the truncate of one partition left {left} of the rows [3, 4], which Postgres still has")


main(case)
