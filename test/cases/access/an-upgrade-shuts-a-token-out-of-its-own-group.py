# needs: kafka
"""docs/kafka.md: "A group belongs to the tokens that may read all of its topics … A deleted topic that leads nowhere counts as the table that it led to."

Under the last release, a token for scans reads that table through the topic scan-events, and then under the table's own name. The topic is deleted,
and the group goes on working. Its old offsets never expire. This release has no record of that topic, and so demands the right to read every table.
The token can no longer fetch its offsets or commit. The control is a group of the same token that never used the topic."""
import confluent_kafka
from _ingest_kafka import brokers
from _known_builds import build, migrate
from harness import Cluster, expect, main, wait_until


def case():
    build("143dcc3b")
    c = Cluster("--nodes 1")
    c.create("scans")
    c.append("scans", [{"id": n} for n in range(100)]).ok()
    c.call("PUT", "/v1/topics/scan-events", {"table": "scans"}).ok()
    token = c.new_token("exporter", "read", tables=["scans"])

    def commit(group, topic, offset):
        """Returns the error, if any."""
        consumer = confluent_kafka.Consumer({"bootstrap.servers": ",".join(brokers(c)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
                                             "sasl.username": "any", "sasl.password": token, "log_level": 2, "group.id": group})
        try:
            consumer.committed([confluent_kafka.TopicPartition(topic, 0)], timeout=20)
            consumer.commit(offsets=[confluent_kafka.TopicPartition(topic, 0, offset)], asynchronous=False)
        except confluent_kafka.KafkaException as error:
            return error
        finally:
            consumer.close()

    assert not commit("export", "scan-events", 10) and not commit("export", "scans", 20)
    c.call("DELETE", "/v1/topics/scan-events").ok()
    assert not wait_until(lambda: commit("export", "scans", 30) or commit("control", "scans", 30), 7, 1)
    assert migrate(c)
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 15)
    assert not commit("control", "scans", 40)
    error = commit("export", "scans", 40)
    expect(not error, f"after the upgrade the token is shut out of its own group: {error}")


main(case)
