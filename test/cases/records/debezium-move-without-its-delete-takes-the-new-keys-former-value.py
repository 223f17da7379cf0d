# needs: kafka
"""docs/reference/kafka.md: a batch with a placeholder is refused.
The snapshot has Ann at key 1 and Bob at 2. Bob is deleted and Ann moves to 2, but deletes are filtered out, as by skipped.operations=d. Ann's row must not get Bob's essay."""
from _debezium_moves import PLACEHOLDER, move, snapshot
from _outside_records import Topic
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    topic = Topic(c, "id:long:required essay:string --key id", "--envelope debezium")
    assert not topic.send(*snapshot(1, {1: "Ann", 2: "Bob"}))
    expect(topic.refusal(move(100, 1, 2, PLACEHOLDER)[1]), f"the move has landed with another row's value: {topic.rows()}")


main(case)
