# needs: kafka
# takes: 40
"""docs/reference/kafka.md: "offsets jump past all that were given out, so that a consumer never finds other records at its old position".

A table of 2.1 million rows is renamed to a name that a small table has had, and then back. Its offsets jump past that small table's only, by two million,
so offsets that its own name has given out now have other records. The control renames it to a name that no table has had."""
import json
import time

import harness
from confluent_kafka import Consumer, TopicPartition
from harness import Cluster, expect

ROWS = 2_100_000


def case():
    cluster = Cluster("--nodes 1")
    settings = {"bootstrap.servers": cluster.parts[cluster.nodes[0]]["kafka"], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
                "sasl.username": "any", "sasl.password": cluster.token, "log_level": 0}
    cluster.create("scans_old", id="long")
    cluster.append("scans_old", [{"id": 0}]).ok()
    cluster.call("DELETE", "/v1/tables/scans_old").ok()
    cluster.create("scans", id="long")
    for number, first in enumerate(range(0, ROWS, 300_000), 1):  # One producer's writes stay in one partition.
        cluster.append("scans", "".join(f'{{"id":{n}}}\n' for n in range(first, first + 300_000)), headers={"Turntable-Producer": "depot", "Turntable-Sequence": str(number)}).ok()

    def record_at(offset):
        consumer, until = Consumer(settings | {"group.id": "any", "enable.auto.commit": False, "auto.offset.reset": "error"}), time.monotonic() + 20
        consumer.assign([TopicPartition("scans", partition, offset) for partition in range(16)])
        while not (one := consumer.poll(0.2)) or one.error():
            assert time.monotonic() < until, "no record came"
        consumer.close()
        return one.offset(), json.loads(one.value())["id"]

    def there_and_back(name):
        cluster.call("PATCH", "/v1/tables/scans", {"name": name}).ok()
        cluster.call("PATCH", f"/v1/tables/{name}", {"name": "scans"}).ok()
        time.sleep(1)

    before = record_at(ROWS - 10)
    there_and_back("scans_aside")
    assert record_at(ROWS - 10) == before == (ROWS - 10, ROWS - 10)
    there_and_back("scans_old")
    after = record_at(ROWS - 10)
    expect(after == before or after[0] >= ROWS, f"the offset {before[0]} had the row {before[1]}, and now the offset {after[0]} has the row {after[1]}")


harness.main(case)
