# needs: kafka
"""docs/reference/kafka.md: a batch that may be in an erased table "fails with INVALID_RECORD". docs/guarantees.md: safety "assumes nothing about clocks".
A record of idempotent librdkafka lands, and its answer is lost. Its table is dropped, created anew and erased, and the node restarts. If the record's
timestamp is a week ahead, its repeat lands, so the erased row is back. The control has the time of now. Short epochs only compress time."""
import json
import time

from _ingest_kafka import Librdkafka, lose_answer, replace_and_erase
from harness import Cluster, expect, main, wait_until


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


def case():
    assert not repeat(0)
    expect(not repeat(7 * 86400), "the record had landed in a table that was dropped and erased, and its repeat landed in the new one")


main(case)
