# needs: kafka
"""Offsets jump only after "a restore that may have lost rows of the table" (docs/reference/kafka.md). After a restore that names no loss, and needs no
--accept-loss, those of every table with a retention rule jump by billions. A Spark stream with maxOffsetsPerTrigger never gets across that (docs/known-issues.md).
The jump also wipes out the mark of a table's arrival under a name, so that the former table's group is out of range, and skips rows. The settings are the defaults."""
import json

import harness
from _durability_parts import lose_catalog, must, start, tool
from _record_kafka import ago, consume, expire, settings
from confluent_kafka import Consumer, Producer, TopicPartition
from harness import Cluster, expect


def produce(c, topic, *rows):
    producer, told = Producer(settings(c)), []
    for id, days in rows:
        producer.produce(topic, json.dumps({"id": id, "at": ago(days)}), partition=0, on_delivery=lambda error, record: told.append(error or record.offset()))
    assert producer.flush(40) == 0
    return told


def case():
    c = Cluster("--nodes 1")
    for name in "plain", "ruled", "scans", "scans_next", "vans", "vans_next":
        c.create(name, id="long", at="timestamptz")
        produce(c, name, (1, 40), (2, 0))
    c.call("PATCH", "/v1/tables/ruled", {"retention": {"column": "at", "keep": "90d"}}).ok()  # Nothing is that old.
    for name in "scans", "vans":
        group = Consumer(settings(c) | {"group.id": name})
        group.commit(offsets=[TopicPartition(name, 0, 2)], asynchronous=False)
        group.close()
        expire(c, f"{name}_next")
        c.call("DELETE", f"/v1/tables/{name}").ok()
        c.call("PATCH", f"/v1/tables/{name}_next", {"name": name}).ok()
    c.call("PATCH", "/v1/tables/vans", {"retention": None}).ok()  # the control
    c.kill(*c.nodes)
    lose_catalog(c)
    must(tool(c, "restore", "--keep-retention"))
    start(c)
    told = {name: produce(c, name, (3, 0)) for name in ("plain", "ruled", "scans", "vans")}
    got = {name: [row["id"] for row in consume(c, name, 5)] for name in ("scans", "vans")}
    assert told["plain"] == [2] and got["vans"] == [2, 3], (told, got)
    expect(told["ruled"] == [2] and got["scans"] == [2, 3], f"after a restore without a loss the third record has the offset {told['ruled']}, and a group got {got['scans']} of the rows 2 and 3")


harness.main(case)
