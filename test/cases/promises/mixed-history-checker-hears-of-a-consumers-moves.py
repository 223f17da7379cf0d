# needs: kafka
"""The mixed history's judge holds a consumer to its commits from each assignment, and from each offset that is out of range.
So the consumer must note both, though it learns of the second only from the words of librdkafka's log."""
import pathlib
import tempfile
import types

from _ingest_kafka import brokers
from _mixed_clients import Client, now
from _mixed_consumers import consumer
from _mixed_judge import lines
from confluent_kafka import Consumer, TopicPartition
from harness import Cluster, expect, main

BEYOND_THE_END = 5000


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("plain", w="string", i="int", g="long", s="string", x="double", at="timestamptz")
    cluster.append("plain", [{"w": "one"}]).ok()
    other = Consumer({"bootstrap.servers": ",".join(brokers(cluster)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any",
                      "sasl.password": cluster.token, "group.id": "consumer0"})
    other.commit(offsets=[TopicPartition("plain", partition, BEYOND_THE_END) for partition in range(16)], asynchronous=False)
    other.close()
    run = types.SimpleNamespace(cluster=cluster, seed=1, folder=pathlib.Path(tempfile.mkdtemp()), until=now() + 5)
    consumer(Client(run, "consumer0"), ["plain"])
    events = [event for file in run.folder.iterdir() for event in lines(file.read_text())]
    read = next(n for n, event in enumerate(events) if any(record[3:] for record in event.get("records", [])))
    partition = next(record[1] for record in events[read]["records"] if record[3:])
    expect(any(event["op"] == "assigned" for event in events[:read]), f"no assignment was noted before the record: {events}")
    wanted = {"op": "out-of-range", "topic": "plain", "partition": partition, "offset": BEYOND_THE_END}
    expect(any(wanted.items() <= event.items() for event in events[:read]), f"no reset was noted before the record: {events}")


main(case)
