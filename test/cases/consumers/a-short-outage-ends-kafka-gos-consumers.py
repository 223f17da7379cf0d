# needs: kafka
# takes: 60
"""docs/reference/kafka.md: after an outage a group "consumes again, as with Kafka". The catalog is paused for 25 s. Nodes that refuse writes hang up on
FindCoordinator, and after a few tries kafka-go's FetchMessage returns EOF, by which it otherwise says that the reader has been closed.
librdkafka goes on. CONTROL=1 pauses nothing."""
import os
import time

from _kafka_clients import Printing, producer, send
from harness import Cluster, expect, main, wait_until


def case():
    cluster, readers = Cluster(), {}
    cluster.create("scans")
    send(producer(cluster), "scans", [{"id": 0}])
    for kind in "librdkafka", "kafka-go":
        cluster.call("PUT", f"/v1/topics/{kind}", {"table": "scans"}).ok()
        readers[kind] = Printing(cluster, kind, kind)
    assert wait_until(lambda: all(reader.counts[0] for reader in readers.values()), 60)

    paused = [] if os.environ.get("CONTROL") else cluster.names("catalog")
    cluster.pause(*paused)
    time.sleep(25)
    cluster.resume(*paused)
    assert cluster.await_ready()
    send(producer(cluster), "scans", [{"id": 1}], partition=1)
    wait_until(lambda: all(reader.counts[1] or reader.process.poll() is not None for reader in readers.values()), 90)
    assert readers["librdkafka"].counts[1]
    expect(readers["kafka-go"].counts[1], f"kafka-go's consumer ended in the outage with {readers['kafka-go'].last_words}")


main(case)
