"""P59: a Kafka batch lands in one table only. A batch lands, and its answer is lost. Its table is dropped and erased, another takes the name, and the catalog is lost
without a backup. The repeat must be refused, as it is without the restore. The same producer's batch for another table must land. Short epochs only compress time."""
from _durability_parts import *
from _ingest_kafka import Connection, batch
from harness import *


def case():
    c = Cluster("--nodes 1", epoch_length="200ms", erase_within="24s")
    c.create("scans", id="long"), c.create("other", id="long")
    records = batch([{"id": 2}], Connection(c).new_id(), 0, 0)
    assert Connection(c).deliver("scans", records) == 0
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/scans").status in (204, 404), 20)
    c.create("scans", id="long")
    c.append("scans", [{"id": 1}]).ok(), c.append("other", [{"id": 1}]).ok()
    assert wait_until(lambda: "dropped-tables/1.erased" in keys(c, "dropped-tables/"), 60)
    stop(c)
    lose_catalog(c)
    must(restore_anyway(c))
    start(c)
    answers = [Connection(c).deliver(topic, records) for topic in ("scans", "other")]
    expect(ids(c, "scans") == [1] and ids(c, "other") == [1, 2], f"the batches got {answers}, and the tables have {ids(c, 'scans')} and {ids(c, 'other')}")


main(case)
