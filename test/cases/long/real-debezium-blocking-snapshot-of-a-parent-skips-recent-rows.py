# takes: 70
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. No fault. A partitioned table gets a column with a default, which makes no events,
so the operator asks for a blocking snapshot of it. The rows that were changed in the 10 s before keep null for good, without a reject.
That is so only early in the connector's log: the control does the same over 64 MiB later. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror, only
from harness import Cluster, expect, main, wait_until

SNAPSHOT = """insert into signals values (gen_random_uuid(), 'execute-snapshot', '{"data-collections": ["public.orders"], "type": "blocking"}')"""


def fill(c, source, column, last):
    """Returns the rows that the snapshot has left without the new column's value."""
    source.sql(f"update orders set state = '{column}' where id between 1 and 30")
    assert wait_until(lambda: len(c.rows("orders", f"?where=state.eq.{column}")) == 30, 60)
    source.sql(f"alter table orders add {column} text default 'north'")
    source.sql(SNAPSHOT)
    assert wait_until(lambda: c.rows("orders", f"?where={column}.eq.north"), 60)
    source.sql(f"insert into orders values ({last}, 'last')")
    assert wait_until(lambda: c.rows("orders", f"?where=id.eq.{last}"), 60)
    wait_until(lambda: all(row[column] for row in c.rows("orders", "?where=id.gt.0")), 5)
    return [row for row in c.rows("orders", "?where=id.gt.0") if row[column] != "north"]


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        source.sql("create table signals (id text primary key, type text, data text); create table orders (id bigint primary key, state text) partition by hash (id);"
                   + "".join(f"create table orders_{n} partition of orders for values with (modulus 2, remainder {n});" for n in range(2))
                   + "insert into orders select generate_series(1, 100), 'new'")
        mirror(c, "orders", "state:string", "region:string", "zone:string")
        for words in "create signals id:string:required type:string data:string --key id", "topic set shop.public.signals signals --envelope debezium":
            assert c.cli(*words.split()).returncode == 0
        source.send_whole_rows()
        connect(c, source=["signal.data.collection=public.signals", only("orders", "signals")])
        assert wait_until(lambda: len(c.rows("orders", "?after=0")) >= 100, 120)
        early = fill(c, source, "region", 0)
        for _ in range(6):  # of 16 MiB each
            source.sql("select txid_current()")
            source.sql("select pg_switch_wal()")
        later = fill(c, source, "zone", -1)
    assert not c.call("GET", "/v1/tables/orders/rejects").ok().lines()
    assert not later, f"in the control, {len(later)} rows lack the source's value, such as {later[:1]}"
    expect(not early, f"after a snapshot early in the log, {len(early)} of 100 rows lack the source's value, such as {early[:1]}")


main(case)
