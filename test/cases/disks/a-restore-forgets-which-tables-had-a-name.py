"""P1 and P59: a write lands in one table only. A keyed write and a Kafka batch land, and their answers are lost. Their table is renamed, and another takes its name.
The catalog is then lost, and the backup is from before the rename. The version log brings the rename back, but not the catalog's note of which tables have had the name.
So the repeats do not ask the first table, and land in the second too."""
from _durability_parts import *
from _ingest_kafka import Connection, batch
from harness import *


def case():
    c = Cluster("--nodes 1")
    c.create("scans", id="long")
    records = batch([{"id": 2}], Connection(c).new_id(), 0, 0)

    def send():
        return c.append("scans", [{"id": 1}], key="once").status, Connection(c).deliver("scans", records)
    assert send() == (200, 0)
    must(tool(c, "backup", "old.backup"))
    c.call("PATCH", "/v1/tables/scans", {"name": "scans_old"}).ok()
    c.create("scans", id="long")
    stop(c)
    lose_catalog(c)
    must(restore_anyway(c, "old.backup"))
    start(c)
    answers = send()
    assert ids(c, "scans_old") == [1, 2]
    expect(ids(c, "scans") == [], f"the repeats got {answers}, and both tables have the rows {ids(c, 'scans')}")


main(case)
