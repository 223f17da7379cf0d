"""docs/reference/kafka.md: a truncate from Postgres "removes exactly the rows that came before it there". A table with a partition for each day goes to one topic,
in large batches. Its TRUNCATE is an event for each partition, and all but 64 of a batch become rejects, which can't be sent again. 143dcc3b emptied the table.
With the manual's setup it is one event. The control empties a table that has rows in 60 partitions. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror, only
from harness import Cluster, expect, main, wait_until

DAYS, FEW = 365, 60


def case():
    c = Cluster("--nodes 1")

    def rejects():
        return [reject["error"] for reject in c.call("GET", "/v1/tables/scans/rejects").ok().lines()]

    def count_after(events):
        assert wait_until(lambda: len(c.rows("scans", "?after=0")) + len(rejects()) >= events, 120)
        return len(c.rows("scans"))

    with Postgres() as source:
        source.sql("create table scans (id bigint primary key) partition by list (id);"
                   + "".join(f"create table scans_{day} partition of scans for values in ({day});" for day in range(DAYS)) + "insert into scans values (0)")
        mirror(c, "scans")
        source.send_whole_rows()
        connect(c, worker=["producer.linger.ms=100"], source=[only("scans")])
        assert count_after(1) == 1
        source.sql(f"insert into scans select generate_series(1, {FEW - 1})")
        source.sql("truncate scans")
        assert count_after(FEW + 1) == 0 and not rejects()
        source.sql(f"insert into scans select generate_series(0, {DAYS - 1})")
        source.sql("truncate scans")
        left = count_after(FEW + 1 + DAYS + 1)
    expect(not left, f"the truncate left {left} of {DAYS} rows, with the rejects {set(rejects())}")


main(case)
