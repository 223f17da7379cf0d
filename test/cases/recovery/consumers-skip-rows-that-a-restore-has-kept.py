# needs: kafka
# takes: 40
"""docs/kafka.md: "A consumer can read any table". docs/reference/restore.md, of a lost manifest or segment of the history: "The rows stay".
docs/recovery.md: `restore` "names each loss".

The store loses a table's first manifest, whose history the later ones refer to. `restore --accept-loss` keeps all rows, and says nothing of consumers.
A consumer that starts from the earliest offset then never gets the rows of that time, and is told of no error. CONTROL=1 loses nothing."""
import json
import os
import time

import confluent_kafka
from _durability_parts import (
    SHORT,
    await_checkpoint,
    ids,
    keys,
    lose,
    must,
    restore_anyway,
    start,
    stop,
    write,
)
from _ingest_kafka import brokers
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT)
    c.create("t")
    write(c, "t", *range(10))
    await_checkpoint(c, "t")
    first = keys(c, "tables/1/manifests/")[-1]
    write(c, "t", *range(10, 20))
    await_checkpoint(c, "t")
    assert wait_until(lambda: not any("~1-" in key for key in keys(c, "packs/")), 60)
    stop(c)
    if not os.environ.get("CONTROL"):
        lose(c, first)
    said = must(restore_anyway(c, "--overwrite")).said
    start(c)
    assert ids(c, "t") == list(range(20))
    consumer = confluent_kafka.Consumer({
        "bootstrap.servers": ",".join(brokers(c)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any",
        "sasl.password": c.token, "group.id": "billing", "auto.offset.reset": "earliest", "enable.partition.eof": True})
    consumer.subscribe(["t"])
    got, ended, deadline = [], set(), time.monotonic() + 40
    while len(ended) < 16 and time.monotonic() < deadline:
        if (record := consumer.poll(0.5)) is not None and not record.error():
            got.append(json.loads(record.value())["id"])
        elif record is not None:
            assert record.error().code() == confluent_kafka.KafkaError._PARTITION_EOF, record.error()
            ended.add(record.partition())
    assert len(ended) == 16
    expect(sorted(got) == list(range(20)) or "consumer" in said.lower(), f"a read gives the rows 0 to 19, but a consumer from the earliest offset gets only {sorted(got)}")


main(case)
