# needs: kafka
"""P147: consumers of a keyed table get every change. A key is written twice and then deleted, and a consumer that comes later gets no record of it at all.
Records without the deleted values would do. The control deletes nothing."""
from _kafka_clients import consumer, ids, producer, send, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main, wait_until


def consumed(c: Cluster, table: str, deletes: bool) -> list[int]:
    columns = [{"name": "id", "type": "long", "required": True}, {"name": "val", "type": "string"}]
    c.call("PUT", f"/v1/tables/{table}", {"columns": columns, "key": ["id"]}).ok()
    send(producer(c), table, [{"id": 1, "val": "first"}, {"id": 1, "val": "second"}, {"id": 2, "val": "other"}])
    if deletes:
        c.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.1").ok()
    reader = consumer(c)
    reader.assign([TopicPartition(table, 0, 0)])
    got: list[int] = []

    def has_last() -> bool:
        got.extend(ids(take(reader, 3, 1)[0]))
        return 2 in got
    assert wait_until(has_last, 60)
    return got


def case() -> None:
    c = Cluster("--nodes 1")
    assert consumed(c, "control", deletes=False) == [1, 1, 2]
    got = consumed(c, "scans", deletes=True)
    expect(1 in got, f"the consumer got changes of the keys {got}")


main(case)
