# needs: kafka
"""docs/reference/kafka.md: "An offset by time is that of the first record with that timestamp or a later one", and a keyed table's deleted rows are left out.
The search still finds such a row. So a consumer that seeks there starts with a record from before its time. A plain table is the control."""
from _kafka_clients import consumer, producer, send, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main


def first_from_5000(c, table, **key):
    c.call("PUT", f"/v1/tables/{table}", {"columns": [{"name": "id", "type": "long", "required": True}], **key}).ok()
    writer, reader = producer(c), consumer(c)
    for n, time in enumerate([1000, 9000, 2000, 9500]):
        send(writer, table, [{"id": n}], timestamp=time)
    c.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.1").ok()
    found = reader.offsets_for_times([TopicPartition(table, 0, 5000)], 20)
    reader.assign(found)
    return found[0].offset, take(reader, 1, 20)[0][0].timestamp()[1]


def case():
    c = Cluster("--nodes 1")
    assert first_from_5000(c, "plain") == (3, 9500), "the control"
    offset, time = first_from_5000(c, "keyed", key=["id"])
    expect((offset, time) == (3, 9500), f"the search for the time 5000 gave offset {offset} in place of 3, and the first record there has the time {time}")


main(case)
