# needs: kafka
"""docs/kafka.md: "Deleted and expired rows are left out, as in a compacted topic". Promise 3, and "A delete is acknowledged on the same terms as a write".
A row is deleted by a filter, and that is acknowledged. A new consumer that begins afterwards still gets it: from a plain table for some seconds if another consumer
has just read it, and from a keyed table until its erasure, which takes days. The control is a read by HTTP, even of the keyed table's changes."""
import json
import time

import confluent_kafka
from _ingest_kafka import brokers
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("plain", id="long")
    c.call("PUT", "/v1/tables/keyed", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()

    def consumer(table):
        client = confluent_kafka.Consumer({"bootstrap.servers": brokers(c)[0], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any",
                                           "sasl.password": c.token, "group.id": "reader", "enable.auto.commit": False, "fetch.wait.max.ms": 50})
        client.assign([confluent_kafka.TopicPartition(table, p, 0) for p in range(16)])
        return client

    def take(client):
        rows = [json.loads(record.value()) for record in client.consume(3, 2)]
        return sorted(row["id"] for row in rows if row != {"id": 1, "_turntable_deleted": True})

    late = {}
    for table, wait in ("plain", 0), ("keyed", 15):
        running = consumer(table)
        assert take(running) == []
        c.append(table, [{"id": 1}, {"id": 2}]).ok()
        assert take(running) == [1, 2]
        c.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.1").ok()
        assert [row["id"] for row in c.rows(table, "?after=0")] == [2]
        time.sleep(wait)
        late[f"{table} after {wait} s"] = take(consumer(table))
    expect(all(ids == [2] for ids in late.values()), f"the delete of the id 1 was acknowledged, and consumers that began afterwards got {late}")


main(case)
