# needs: kafka
"""docs/kafka.md: "Deleted and expired rows are left out". A keyed table's row expires behind one that is left. Only its tombstone may come. A plain table is the control."""
import json

from _kafka_clients import consumer, producer, send, take
from _removal_common import ago, retain
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main, wait_until


def consumed(c, table, **key):
    c.call("PUT", f"/v1/tables/{table}", {"columns": [{"name": "id", "type": "long", "required": True}, {"name": "at", "type": "timestamptz"}], **key}).ok()
    send(producer(c), table, [{"id": 1, "at": ago(0)}, {"id": 2, "at": ago(100 * 86400)}, {"id": 3, "at": ago(0)}])
    retain(c, table, "at", "2160h")
    assert wait_until(lambda: len(c.rows(table)) == 2, 120)
    reader, got = consumer(c), []
    reader.assign([TopicPartition(table, 0, 0)])
    assert wait_until(lambda: got.extend(json.loads(m.value()) for m in take(reader, 4, 1)[0]) or any(row["id"] == 3 for row in got), 60)
    return [row["id"] for row in got if row != {"id": 2, "at": None, "_turntable_deleted": True}]


def case():
    c = Cluster("--nodes 1", epoch_length="1s")
    assert consumed(c, "plain") == [1, 3]
    got = consumed(c, "keyed", key=["id"])
    expect(got == [1, 3], f"the consumer got the rows {got}")


main(case)
