# needs: kafka
# takes: 60
"""docs/recovery.md: in the first stage of a filling catalog only new tables, tokens and changes of columns are refused. docs/reference/api.md: "A write of rows never gets this".

A topic evolves, and its table has no rescue column yet. While the catalog takes no new columns, a batch in which one record has a new field is refused whole.
With acks=0, which is kafka-go's default, all its records are lost, and none is kept as a reject, as they are while the registry is down.
With CONTROL=1 the catalog has room."""
import json
import os

from _kafka_clients import settings
from confluent_kafka import Producer
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster(f"--nodes 1 --catalog-quota {32 << 20}")
    c.create("scans", id="long")
    c.call("PUT", "/v1/topics/depot", {"table": "scans", "evolve": True}).ok()

    def create(table):
        columns = [{"name": f"c{os.urandom(25).hex()}", "type": "string"} for _ in range(900)]
        return wait_until(lambda: c.call("PUT", f"/v1/tables/{table}", {"columns": columns}).status == 201, 20, 1)

    def send(rows):
        client = Producer(settings(c, acks=0, linger_ms=200))
        client.list_topics("depot", 10)
        for row in rows:
            client.produce("depot", json.dumps(row), partition=0)
        assert client.flush(20) == 0
        return wait_until(lambda: rows[0]["id"] in [row["id"] for row in c.rows("scans")], 10)

    assert os.environ.get("CONTROL") or not all(create(f"wide{n}") for n in range(1000))
    assert wait_until(lambda: send([{"id": 1}]), 60), "a record without a new field has not landed"
    # A busy node may refuse a batch for other reasons, so it is sent until it lands.
    landed = wait_until(lambda: send([{"id": 2}, {"id": 101, "van": "V1"}, *({"id": n} for n in range(3, 101))]), 60)
    rejects = c.call("GET", "/v1/tables/scans/rejects").ok().lines()
    print(c.log("node-1")[-400:])
    expect(landed, f"of 100 records, of which one has a new field, {len(c.rows('scans')) - 1} have landed and {len(rejects)} are rejects")
    expect(rejects or any(row["id"] == 101 for row in c.rows("scans")), "the record with the new field is neither a row nor a reject")


main(case)
