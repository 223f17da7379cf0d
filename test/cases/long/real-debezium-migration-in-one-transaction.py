# takes: 40
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. One transaction updates rows, changes a column's type, and updates them again, as a migration does.
The rows' values are then spelt otherwise, and the node took them for other rows with the same keys, and stopped Connect for good. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, expect_equal, log_of, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        source.sql("create table orders (id bigint primary key, n int, price numeric(8, 2), code text); insert into orders select n, 0, 1.5, 'a' from generate_series(1, 3) n")
        source.send_whole_rows()
        mirror(c, "orders", "n:int", "price:double", "code:string")
        worker = connect(c)
        expect_equal(c, source, "orders")
        for migration in "alter price type numeric(12, 4)", "alter code type varchar(9) using upper(code)", "drop code, add code text default 'b'":
            source.sql(f"update orders set n = n + 1; alter table orders {migration}; update orders set n = n + 1")
            expect(not wait_until(lambda: "Task is being killed" in log_of(worker), 3), f"{migration} has stopped Connect: {log_of(worker)[:400]}")
            expect_equal(c, source, "orders", 60)


main(case)
