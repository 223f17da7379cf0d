"""guarantees.md: Debezium keeps a keyed table equal to its source, and "nodes refuse every breach that they can see".

The setup is the manual's. Later a migration adds a column to the source's primary key. Each record's key then names both columns, but no node looks at it.
So rows that share the old key replace each other, and the delete of one takes the other. This needs Debian's postgresql and .venv-connect.
With CONTROL=1 the key stays as it is, and the new rows have ids of their own."""
import json
import os

from _specs_debezium import Postgres, connect, expect_equal, log_of, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c, control = Cluster("--nodes 1"), os.environ.get("CONTROL")
    with Postgres() as source:
        source.sql("create table orders (id bigint primary key, depot text not null); insert into orders values (1, 'york'), (2, 'york')")
        source.send_whole_rows()
        mirror(c, "orders", "depot:string")
        worker = connect(c)
        expect_equal(c, source, "orders")
        if not control:
            source.sql("alter table orders drop constraint orders_pkey, add primary key (id, depot)")
        first, second = (3, 4) if control else (1, 2)
        source.sql(f"insert into orders values ({first}, 'leeds'), ({second}, 'leeds')")
        source.sql(f"delete from orders where id = {second} and depot = 'leeds'")
        source.sql("insert into orders values (9, 'the end')")

        def is_refused():
            return "Task is being killed" in log_of(worker) or c.call("GET", "/v1/status").ok().json().get("refusals")
        assert wait_until(lambda: c.rows("orders", "?where=id.eq.9") or is_refused(), 60)
        wanted = json.loads(source.sql("select json_agg(t order by id, depot) from orders t"))
        worker.kill()
    got = sorted(c.rows("orders"), key=lambda row: (row["id"], row["depot"]))
    if not c.rows("orders", "?where=id.eq.9"):
        wanted = [{"id": 1, "depot": "york"}, {"id": 2, "depot": "york"}]  # A refusal changes nothing.
    expect(got == wanted, f"Connect has caught up with no error. Postgres has {wanted}, and the table {got}")


main(case)
