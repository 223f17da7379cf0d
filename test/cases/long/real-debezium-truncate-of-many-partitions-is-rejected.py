"""docs/reference/kafka.md: a truncate from Postgres "removes exactly the rows that came before it there". A table with a partition for each day goes to one topic,
in large batches. Its TRUNCATE is an event for each partition, and all but 64 of a batch become rejects, which can't be sent again. 143dcc3b emptied the table.
The control truncates 60 partitions. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until

DAYS, FEW = 365, 60
ONE_TOPIC = ["transforms=all", "transforms.all.type=org.apache.kafka.connect.transforms.RegexRouter", "transforms.all.regex=shop.public.scans.*",
             "transforms.all.replacement=shop.public.scans"]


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
        connect(c, worker=["producer.batch.size=1000000", "producer.linger.ms=100"], source=ONE_TOPIC)
        assert count_after(2) == 1
        source.sql(f"insert into scans select generate_series(1, {FEW - 1})")
        source.sql("truncate " + ",".join(f"scans_{day}" for day in range(FEW)))
        assert count_after(1 + 2 * FEW) == 0 and not rejects()
        source.sql(f"insert into scans select generate_series(0, {DAYS - 1})")
        source.sql("truncate scans")
        left = count_after(1 + 2 * FEW + 2 * DAYS)
    expect(not left, f"the truncate left {left} of {DAYS} rows, with the rejects {set(rejects())}")


main(case)
