# takes: 45
# needs: kafka
"""P59: a producer goes on after any idle time, after a restore, and when the name passes to another table. librdkafka writes, and its table is replaced and erased.
Long after, the catalog is lost, and restored without loss from a backup of before the drop. The record that the producer is given meanwhile is new, and must land."""
from _durability_parts import *
from _ingest_kafka import Librdkafka, replace_and_erase
from harness import *


def case():
    c, told = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s"), {}
    c.create("scans")
    client = Librdkafka(c, "scans", enable_idempotence=True, reconnect_backoff_max_ms=500).client
    send = lambda n: client.produce("scans", json.dumps({"id": n}), partition=0, on_delivery=lambda error, _: told.update({n: error}))
    send(1)
    assert wait_until(lambda: told == {1: None}, 20)
    must(tool(c, "backup", "nightly"))
    replace_and_erase(c, "scans")
    write(c, "scans", 0)
    time.sleep(25)
    stop(c)
    send(2)
    lose_catalog(c)
    must(tool(c, "restore", "nightly"))
    start(c)
    assert wait_until(lambda: 2 in told, 40)
    expect(ids(c, "scans") == [0, 2], f"the new record got {told[2]}, and the table has {ids(c, 'scans')}")


main(case)
