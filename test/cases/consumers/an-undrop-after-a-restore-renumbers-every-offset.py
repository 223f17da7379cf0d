# needs: kafka
# takes: 15
"""docs/reference/kafka.md: "Checkpoints, compaction, deletes, alterations and a restore that lost nothing change no offset."

A group has consumed two tables, and committed. One is dropped. The catalog is restored, and nothing is lost. The dropped table is brought back
under its own name, and the other is renamed to a name that no table has had, and back. No other table ever had these names, yet all offsets
jump, and the group gets every record again. The controls are the same alterations before the restore, and a table that is only restored."""
import datetime
import json
import shutil
import time

from confluent_kafka import Consumer, KafkaError, TopicPartition
from harness import Cluster, expect, main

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
    cluster = Cluster("--nodes 1")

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
