# takes: 44
# needs: kafka
"""For up to five seconds after a topic was set, a token that may read its table gets GROUP_AUTHORIZATION_FAILED. Clients take that as final.

docs/reference/kafka.md: only "A token that may not read them all gets GROUP_AUTHORIZATION_FAILED".
The coordinator goes by an old copy of the topics, in which the name still means a table of its own, and refuses without a look at the catalog."""
import time

from _kafka_clients import consumer, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main


def refusals(cluster, prefix, pause):
    """Starts a consumer of each of some new topics. Other groups, which have no records to fetch, keep the coordinators in use."""
    token, others, refused = cluster.new_token(prefix, "read", tables=["north.scans"]), [consumer(cluster, f"other-{n}") for n in range(12)], []
    for n in range(3 if pause else 12):
        for other in others:
            other.committed([TopicPartition("north.scans", 0)], 10)
        cluster.call("PUT", f"/v1/topics/{prefix}{n}", {"table": "north.scans"}).ok()
        time.sleep(pause)
        reader = consumer(cluster, f"{prefix}{n}", sasl_password=token, auto_offset_reset="earliest")
        reader.subscribe([f"{prefix}{n}"])
        refused += {error.name() for error in take(reader, 1, 3)[1]}
        reader.close()
    return refused


def case():
    cluster = Cluster()
    cluster.create("north.scans")
    cluster.append("north.scans", [{"id": 1}]).ok()
    assert refusals(cluster, "control", 6) == []
    refused = refusals(cluster, "scans", 0)
    expect(not refused, f"{len(refused)} of 12 consumers that started after their topic was set got {set(refused)}")


main(case)
