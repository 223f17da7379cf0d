# needs: kafka
"""docs/guarantees.md: "A consumer gets each record at the offset that its producer was told". docs/reference/kafka.md allows -1 only "if the first attempt has left the history".
A batch of four lands at the offsets 10 to 13, and its node dies before it answers. The table is rotated: it is moved aside, a new one is created, and the old one
replaces yesterday's. The repeat is answered with -1, though its first try is in the history. librdkafka counts up from there, so its records are
told 0, 1 and 2, which were the offsets of other records. The control rotates to a name that no table has had."""
import json

from _ingest_kafka import Librdkafka, lose_answer
from harness import Cluster, expect, main, wait_until


def offsets_told(yesterday_exists):
    cluster = Cluster("--nodes 1")
    cluster.create("scans", id="long")
    if yesterday_exists:
        cluster.create("yesterday", id="long")
        cluster.append("yesterday", [{"id": -1}]).ok()
    producer, told = Librdkafka(cluster, "scans", enable_idempotence=True, linger_ms=100), {}

    def send(ids):
        for i in ids:
            producer.client.produce("scans", json.dumps({"id": i}), partition=0, on_delivery=lambda error, record, i=i: told.update({i: error or record.offset()}))

    def rotated():
        if len(cluster.rows("scans")) < 14:
            return False
        cluster.call("PATCH", "/v1/tables/scans", {"name": "aside"}).ok()
        cluster.create("scans", id="long")
        if yesterday_exists:
            cluster.call("DELETE", "/v1/tables/yesterday").ok()
        cluster.call("PATCH", "/v1/tables/aside", {"name": "yesterday"}).ok()
        cluster.kill("node-1")
        cluster.start("node-1")
        return cluster.await_ready()

    send(range(10))
    assert wait_until(lambda: len(told) == 10, 20) and told == {i: i for i in range(10)}, told
    lose_answer(cluster, lambda: send(range(10, 14)), rotated)
    assert wait_until(lambda: len(told) == 14, 60), told
    assert [row["id"] for row in cluster.rows("yesterday")] == list(range(14)) and not cluster.rows("scans")
    cluster.heal()
    cluster.down()
    return [told[i] for i in range(10, 14)]


def case():
    assert (control := offsets_told(False)) == [10, 11, 12, 13], control
    told = offsets_told(True)
    expect(not set(told) & set(range(10)), f"the records at the offsets 10 to 13 were told {told}, which earlier records had been told")
    return f"holds: they were told {told}"


main(case)
