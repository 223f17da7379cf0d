# fails: 2 records were acknowledged, and the table has 1
"""Promise 1. A producer lands a batch in epoch 0, and its epoch then goes exactly once round with nothing landing, as librdkafka's may
in a long outage. It sends a new record with the same value and a later timestamp. If that is acknowledged, it must be in the table.
The node sees the same requests as when kafkajs repeats a batch, which must not land again."""
import time
from harness import Cluster, expect, main
from _ingest_kafka import Connection, batch


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("events", event="string")
    link = Connection(cluster)
    producer = link.new_id()
    assert link.deliver("events", batch([{"event": "alive"}], producer, 0, 0)) == 0
    time.sleep(0.1)
    code = link.deliver("events", batch([{"event": "alive"}], producer, 0, 0))
    expect(code != 0 or len(cluster.rows("events")) == 2, "2 records were acknowledged, and the table has 1")


main(case)
