# needs: kafka
# takes: 35
"""docs/reference/limits.md: only two bodies that are mostly nulls are parsed at once, so they take a small part of the memory.
This is lists-of-empty-structs-exhaust-a-node through Kafka's door: each record of 3 KB stands for a million nulls."""
import json
import os

from _ingest_kafka import brokers
from confluent_kafka import Producer
from harness import Cluster, expect, main

PRODUCERS, MEMORY_MIB = 150, 1024
RECORD = json.dumps({"items": [{}] * 1000}, separators=",:")


def case():
    os.environ["GOMAXPROCS"] = "4"
    c = Cluster("--nodes 1", memory=f"{MEMORY_MIB}MiB")
    c.create("t", items=f"list<struct<{','.join(f'f{i}:long' for i in range(990))}>>")
    settings = {"bootstrap.servers": brokers(c)[0], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any",
                "sasl.password": c.token, "batch.num.messages": 1, "log_level": 0}
    producers = [Producer(settings) for _ in range(PRODUCERS)]
    for producer in producers:
        producer.list_topics("t", 60)
    for partition in range(4):
        for producer in producers:
            producer.produce("t", RECORD, partition=partition)
    assert not any(producer.flush(120) for producer in producers)
    peak = c.peak_mib(c.nodes[0])
    expect(peak <= MEMORY_MIB / 2, f"{PRODUCERS} producers took a node of {MEMORY_MIB} MiB to {peak} MiB")
    return f"the node took {peak} MiB"


main(case)
