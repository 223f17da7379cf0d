# needs: kafka
# takes: 70
"""docs/recovery.md: the catalog "fills in three stages, and reads go on in all of them". In the first, new tables "get 403 `catalog_full`".

The table of consumer groups is made with the first group, and that is refused in the first stage too. The consumer waits, and is told nothing.
With CONTROL=1 another group has run before the catalog fills."""
import os

from _kafka_clients import consumer, take
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster(f"--nodes 1 --catalog-quota {32 << 20}")
    c.create("scans")
    c.append("scans", [{"id": 1}]).ok()

    def consume(group):
        client = consumer(c, group, auto_offset_reset="earliest")
        client.subscribe(["scans"])
        return take(client, 1, 40)

    def create(table):
        columns = [{"name": f"c{os.urandom(25).hex()}", "type": "string"} for _ in range(900)]
        return wait_until(lambda: c.call("PUT", f"/v1/tables/{table}", {"columns": columns}).status == 201, 20, 1)

    assert not os.environ.get("CONTROL") or consume("earlier")[0]
    assert not all(create(f"wide{n}") for n in range(1000))
    c.append("scans", [{"id": 2}]).ok()
    records, errors = consume("export")
    print(c.log("node-1")[-600:])
    expect(records, f"while the catalog takes no new tables, the cluster's first consumer group got no record in 40 s. Its errors: {errors[:1]}")


main(case)
