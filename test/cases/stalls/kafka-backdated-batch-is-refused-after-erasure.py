"""docs/reference/kafka.md: "A producer that comes back after any time goes on." A producer is idle while its table is dropped, created anew and erased.
Then it sends a new record, whose timestamp is from before all that. It must land, but looks like a repeat of one that was erased."""
from harness import Cluster, expect, main
from _ingest_kafka import Connection, batch, replace_and_erase


def case():
    cluster = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    cluster.create("scans")
    link = Connection(cluster)
    producer = link.new_id()
    backdated = batch([{"id": 2}], producer, 0, 1)
    assert link.deliver("scans", batch([{"id": 1}], producer, 0, 0)) == 0
    replace_and_erase(cluster, "scans")
    code = Connection(cluster).deliver("scans", backdated)
    expect(code == 0 and len(cluster.rows("scans")) == 1, f"a batch that had never been sent got the code {code}")


main(case)
