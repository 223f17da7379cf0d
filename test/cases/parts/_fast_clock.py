"""A Kafka record from a clock that is ahead is repeated after its table has been replaced and erased."""
import json
import time

from _ingest_kafka import Librdkafka, lose_answer, replace_and_erase
from harness import Cluster, wait_until


def repeat(ahead):
    cluster = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    cluster.create("scans")
    producer, told = Librdkafka(cluster, "scans", enable_idempotence=True, message_timeout_ms=0), []
    producer.send(partition=1)
    assert wait_until(producer.acknowledged, 20)

    def erased():
        if len(cluster.rows("scans")) < 2:
            return False
        replace_and_erase(cluster, "scans")
        time.sleep(3)
        cluster.kill("node-1")
        cluster.start("node-1")
        return cluster.await_ready()

    lose_answer(cluster, lambda: producer.client.produce("scans", json.dumps({"id": 7}), partition=0, timestamp=int((time.time() + ahead) * 1000),
                                                         on_delivery=lambda error, _: told.append(error)), erased)
    assert wait_until(lambda: told, 60)
    rows = cluster.rows("scans")
    print(ahead, told, rows)
    cluster.heal()
    cluster.down()
    return rows
