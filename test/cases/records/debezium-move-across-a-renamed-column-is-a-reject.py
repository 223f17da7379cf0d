# needs: kafka
"""docs/kafka.md: Debezium keeps a keyed table equal to its source, also when a primary key is updated. With a placeholder the creation must be refused.
If a column is renamed, or the table gets a rescue column, between the delete of the old key and the creation of the new one, the creation is a reject, and the row is gone.
The control renames a column that the event does not need."""
from _debezium_moves import PLACEHOLDER, insert, move
from _outside_records import Topic
from harness import Cluster, expect, main

ALTERATIONS = {
    "control": [("PATCH", "/columns/title", {"name": "heading"})],
    "the large value's name": [("PATCH", "/columns/essay", {"name": "text"})],
    "the key's name": [("PATCH", "/columns/id", {"name": "number"})],
    "a rescue column": [("POST", "/columns", {"name": "rest", "type": "json"}), ("PATCH", "", {"rescue": "rest"})],
}


def case():
    c = Cluster("--nodes 1")

    def survives(calls):
        topic = Topic(c, "id:long:required title:string essay:string --key id", "--envelope debezium")
        delete, creation = move(2, 1, 2, "Ann")
        assert not topic.send(insert(1, 1, "Ann"), key=b"1") and not topic.send(delete, key=b"1")
        for method, path, body in calls:
            c.call(method, f"/v1/tables/{topic.name}{path}", body).ok()
        expect(topic.refusal(insert(2, 2, PLACEHOLDER), key=b"2"), "a placeholder was taken")
        assert not topic.send(creation, key=b"2")
        return any("Ann" in row.values() for row in topic.rows())

    lost = [name for name, calls in ALTERATIONS.items() if not survives(calls)]
    assert "control" not in lost
    expect(not lost, f"the moved row is gone after these alterations: {lost}")


main(case)
