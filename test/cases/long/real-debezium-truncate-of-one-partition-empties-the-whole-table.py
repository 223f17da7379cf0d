"""docs/reference/kafka.md: a truncate from Postgres "removes exactly the rows that came before it there". docs/kafka.md: several topics can lead to one table.
Debezium gives each partition of a Postgres table a topic of its own, so all of them are led to one keyed table. A truncate of one partition, as for an old
year, then removes the rows of all. The control removes an old partition's row with a delete. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")

    def ids():
        return sorted(row["id"] for row in c.rows("orders"))

    with Postgres() as source:
        source.sql("""create table orders (id bigint primary key) partition by range (id);
                      create table orders_old partition of orders for values from (1) to (3);
                      create table orders_new partition of orders for values from (3) to (9);
                      insert into orders values (1), (2), (3), (4)""")
        mirror(c, "orders")
        for part in "old", "new":
            assert c.cli("topic", "set", f"shop.public.orders_{part}", "orders", "--envelope", "debezium").returncode == 0
        connect(c)
        assert wait_until(lambda: ids() == [1, 2, 3, 4], 120)
        source.sql("delete from orders_old where id = 1")
        assert wait_until(lambda: ids() == [2, 3, 4], 60)
        source.sql("truncate orders_old")
        assert wait_until(lambda: 2 not in ids() or c.call("GET", "/v1/tables/orders/rejects").ok().lines(), 60)
        assert source.sql("select id from orders order by id").split() == ["3", "4"]
    left = [n for n in ids() if n > 2]
    expect(left == [3, 4], f"the truncate of one partition left {left} of the rows [3, 4], which Postgres still has")


main(case)
