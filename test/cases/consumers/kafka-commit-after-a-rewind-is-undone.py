# needs: kafka
"""After a consumer has gone back, its earlier commits land on top of its later ones. Nothing fails, and it has one connection.

docs/reference/kafka.md: "A member's commit never moves an offset back over a later one".
A commit that moves an offset back takes a second round inside the node, and later commits of the connection overtake it.
It is then refused with COORDINATOR_LOAD_IN_PROGRESS, which librdkafka retries. So it lands last."""
import time

from _kafka_clients import consumer, producer, send, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main, wait_until

RECORDS = 200


def consume(cluster, group, goes_back):
    """The usual loop: a record, a little work, and a commit that is not waited for. At the offset 180 it may go back to 150, once."""
    answers, made = [], []
    client = consumer(cluster, group, auto_offset_reset="earliest", fetch_wait_max_ms=10, on_commit=lambda error, offsets: answers.append(error or offsets[0].offset))
    client.subscribe(["scans"])
    while made[-1:] != [RECORDS]:
        [record], _ = take(client, 1, 30)
        time.sleep(0.005)
        client.commit(record, asynchronous=True)
        made.append(record.offset() + 1)
        if goes_back and made[-1] == 180:
            client.seek(TopicPartition("scans", 0, 150))
            goes_back = False
    assert wait_until(lambda: client.poll(0.1) or len(answers) == len(made), 60)
    print("the last answers:", answers[175:])
    client.close()
    return consumer(cluster, group).committed([TopicPartition("scans", 0)], 30)[0].offset


def case():
    cluster = Cluster("--store-profile s3")
    cluster.create("scans")
    send(producer(cluster), "scans", [{"id": n} for n in range(RECORDS)])
    assert consume(cluster, "control", False) == RECORDS
    for attempt in range(3):
        committed = consume(cluster, f"billing-{attempt}", True)
        expect(committed == RECORDS, f"the consumer's last commit was {RECORDS}, all were answered, and the group's offset is {committed}")


main(case)
