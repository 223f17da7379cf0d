"""docs/reference/kafka.md: an idempotent producer's records land once, "however late it repeats them". A batch lands, and its table is dropped,
created anew and erased. Then the batch is repeated with the time of now, as kafkajs stamps each try. The erased row must not come back.
Short epochs only compress time: by default this takes a repeat that is over five days late."""
from harness import Cluster, expect, main
from _ingest_kafka import Connection, batch, replace_and_erase


def case():
    cluster = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    cluster.create("scans")
    link = Connection(cluster)
    producer = link.new_id()
    assert link.deliver("scans", batch([{"id": 1}], producer, 0, 0)) == 0
    replace_and_erase(cluster, "scans")
    Connection(cluster).deliver("scans", batch([{"id": 1}], producer, 0, 0))
    expect(not cluster.rows("scans"), "the batch had landed in a table that was dropped and erased, and its repeat landed again in the new one")


main(case)
