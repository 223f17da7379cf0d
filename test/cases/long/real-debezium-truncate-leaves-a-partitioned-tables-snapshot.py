"""docs/kafka.md: Debezium keeps a keyed table equal to its source. Its snapshot reads a partitioned table's rows twice, under the partition's name and
under the parent's. A truncate of the parent names only the partitions, so it leaves each row whose copy from the parent landed last.
Routed into one topic, the partitions' events must be refused. With the manual's setup the table must be emptied.
The control is the row that is inserted after the snapshot. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, expect_stop, mirror, only
from harness import Cluster, expect, main, wait_until

ONE_TOPIC = ["transforms=all", "transforms.all.type=io.debezium.transforms.ByLogicalTableRouter", "transforms.all.topic.regex=shop.public.order.*",
             "transforms.all.topic.replacement=shop.public.orders", "transforms.all.key.enforce.uniqueness=false"]


def case():
    c = Cluster("--nodes 1")

    def ids_after(changes):
        assert wait_until(lambda: len(c.rows("orders", "?after=0")) >= changes, 120)
        return sorted(row["id"] for row in c.rows("orders"))

    with Postgres() as source:
        source.sql("""create table orders (id bigint primary key) partition by range (id);
                      create table order_old partition of orders for values from (1) to (3);
                      create table order_new partition of orders for values from (3) to (9);
                      insert into orders values (1), (2), (3), (4)""")
        mirror(c, "orders")
        source.send_whole_rows()
        routed = connect(c, source=[*ONE_TOPIC, "slot.name=routed", only("order_old", "order_new")])
        expect_stop(routed, "--source-table")
        routed.kill()
        expect(not ids_after(0), "the partitions' rows have landed")
        connect(c, source=[only("orders")])
        assert ids_after(4) == [1, 2, 3, 4]
        source.sql("insert into orders values (5)")
        assert 5 in ids_after(5)
        source.sql("truncate orders")
        left = ids_after(6)
    assert 5 not in left
    expect(not left, f"the truncate left the snapshot's rows {left}, and Postgres has none")


main(case)
