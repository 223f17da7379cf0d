# needs: kafka
# takes: 60
"""docs/reference/kafka.md: "Checkpoints, compaction, deletes, alterations and a restore that lost nothing change no offset."

This is an-undrop-after-a-restore-renumbers-every-offset, but the cluster also has an unrelated table with a retention rule, whose history
has been trimmed past an alteration. After a restore without a loss, every undrop and rename of any table then renumbers all its offsets,
and its groups get every record again. With CONTROL=1 the unrelated table is not altered."""
import datetime
import json
import os
import shutil
import time

from confluent_kafka import Consumer, KafkaError, TopicPartition
from harness import Cluster, expect, main, wait_until

TABLES = "undropped", "renamed", "untouched"


def consume(cluster):
    """Returns what the group has not had yet, as (table, offset, id), and commits."""
    consumer = Consumer({"bootstrap.servers": cluster.parts[cluster.nodes[0]]["kafka"], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
                         "sasl.username": "any", "sasl.password": cluster.token, "log_level": 0, "group.id": "billing",
                         "enable.auto.commit": False, "enable.partition.eof": True, "auto.offset.reset": "earliest"})
    unfinished, got, until = {(table, partition) for table in TABLES for partition in range(16)}, [], time.monotonic() + 60
    consumer.assign([TopicPartition(*one) for one in unfinished])
    while unfinished:
        assert time.monotonic() < until, "the consumer did not reach the end"
        if (record := consumer.poll(0.2)) is None:
            continue
        if not record.error():
            got.append((record.topic(), record.offset(), json.loads(record.value())["id"]))
            consumer.commit(record, asynchronous=False)
        elif record.error().code() == KafkaError._PARTITION_EOF:
            unfinished.discard((record.topic(), record.partition()))
    consumer.close()
    return sorted(got)


def case():
    cluster = Cluster("--nodes 1", epoch_length="250ms", erase_within="60s")
    cluster.create("pings", at="timestamptz", grams="int")
    if not os.environ.get("CONTROL"):
        cluster.call("PATCH", "/v1/tables/pings/columns/grams", {"type": "long"}).ok()
    cluster.call("PATCH", "/v1/tables/pings", {"retention": {"column": "at", "keep": "24h"}}).ok()

    def trimmed():
        cluster.append("pings", [{"at": "2020-01-01T00:00:00Z"}]).ok()
        return cluster.versions("pings")[0]["version"] > 2
    assert wait_until(trimmed, 200, 1)

    def run(*commands):
        for command in commands:
            done = cluster.cli(*command.split())
            assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    for table in TABLES:
        cluster.create(table)
        cluster.append(table, [{"id": 1}, {"id": 2}]).ok()
    assert len(consume(cluster)) == 6
    cluster.call("DELETE", "/v1/tables/undropped").ok()
    run("undrop undropped", "rename renamed aside", "rename aside renamed")
    assert consume(cluster) == []

    cluster.call("DELETE", "/v1/tables/undropped").ok()
    failed_at = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    cluster.down()
    for folder in cluster.directory.glob("catalog-*"):
        shutil.rmtree(folder)
    print(run(f"restore --failed-at {failed_at}"))  # Without --accept-loss, it succeeds only if nothing is lost.
    cluster.up()
    run("undrop undropped", "rename renamed elsewhere", "rename elsewhere renamed")
    again = consume(cluster)
    assert all(table != "untouched" for table, _, _ in again), again
    expect(not again, f"after a restore that lost nothing, the group gets its records again, at new offsets: {again}")


main(case)
