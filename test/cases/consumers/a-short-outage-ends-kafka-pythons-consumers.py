# needs: kafka
"""A pause of the catalog or the store for ten seconds ends kafka-python's consumers. Their sessions have not even lapsed.

docs/reference/kafka.md: after an outage a group "consumes again, as with Kafka". With Apache Kafka they go on after a pause, and after a kill.
A node that refuses writes hangs up on FindCoordinator and Metadata, where a broker answers with a code that is retried.
kafka-python then raises from its loop. PART names what is paused, and CONTROL=1 pauses nothing."""
import os
import time

from _kafka_clients import Printing, producer, send
from harness import Cluster, expect, main, wait_until


def case():
    cluster, readers = Cluster(), {}
    cluster.create("scans")
    send(producer(cluster), "scans", [{"id": 0}])
    for kind in ("librdkafka", "kafka-python"):
        for n in range(3):
            cluster.call("PUT", f"/v1/topics/{kind}-{n}", {"table": "scans"}).ok()  # It also names the group.
            readers[f"{kind}-{n}"] = Printing(cluster, kind, f"{kind}-{n}")
    assert wait_until(lambda: all(reader.counts[0] for reader in readers.values()), 60)

    paused = [] if os.environ.get("CONTROL") else cluster.names(os.environ.get("PART", "catalog"))
    cluster.pause(*paused)
    time.sleep(10)
    cluster.resume(*paused)
    assert cluster.await_ready()
    send(producer(cluster), "scans", [{"id": 1}])
    wait_until(lambda: all(reader.counts[0] > 1 or reader.process.poll() is not None for reader in readers.values()), 90)
    stopped = [name for name, reader in readers.items() if reader.counts[0] < 2 or reader.process.poll() is not None]
    for name in stopped:
        print(name, "exit status", readers[name].process.poll(), readers[name].last_words[:200])
    assert not any(name.startswith("librdkafka") for name in stopped)
    expect(not stopped, f"these consumers did not go on after the pause: {stopped}")


main(case)
