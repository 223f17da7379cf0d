# needs: kafka
# takes: 40
"""docs/reference/kafka.md: after an update of the primary key, a placeholder becomes the old key's last value, or the event is a reject.
The snapshot has Ann at key 1 and Bob at 2. Bob is deleted and Ann moves to 2, but deletes are filtered out, as by skipped.operations=d. Ann's row must not get Bob's essay."""
import json

import confluent_kafka
from _debezium_moves import move, snapshot
from _outside_records import Topic, settings
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    topic = Topic(c, "id:long:required essay:string --key id", "--envelope debezium")
    assert not topic.send(*snapshot(1, {1: "Ann", 2: "Bob"}))
    producer = confluent_kafka.Producer(settings(c) | {"enable.idempotence": True})
    producer.produce(topic.name, json.dumps(move(100, 1, 2)[1]), partition=0)
    assert producer.flush(90) == 0
    changes = c.rows(topic.name, "?after=0&where=id.eq.2")
    expect(topic.rejects() or changes[-1]["essay"] == "Ann", f"the move has landed with another row's value, and without a reject: {changes}")


main(case)
