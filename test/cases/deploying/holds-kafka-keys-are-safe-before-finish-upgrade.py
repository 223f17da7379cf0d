# needs: kafka
"""docs/reference/kafka.md: no tombstone removes a wrong row, and no row's Kafka key changes. Both hold before finish-upgrade, and a spelling can be stated
while a node of the last release still runs. It needs test/upgrade/build-release."""
import harness
from _copies import keyed, produce
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main


def case() -> None:
    build("57518ada")
    c = Cluster("--nodes 2")
    harness.BINARY = THIS
    for table in "parcels", "orders":
        keyed(c, table)
        c.append(table, [{"id": 42}]).ok()
    assert restart(c, c.nodes[0], THIS)
    c.call("PUT", "/v1/topics/parcels", {"table": "parcels", "keys": "text"}, node=0).ok()
    expect(c.call("GET", "/v1/topics/parcels", node=1).status == 200, "the earlier release can't read a topic that has a spelling")
    assert restart(c, c.nodes[1], THIS)
    assert c.call("GET", "/v1/cluster").ok().json()["format"] == 7

    expect(produce(c, "parcels", ("42", None)) and not c.rows("parcels"), "a tombstone in the stated spelling has removed nothing")
    expect(not produce(c, "orders", ("42", None)), "a plain tombstone was taken without a stated spelling")
    expect(produce(c, "orders", ('{"id":7}', '{"id":1}')), "an order with its customer's key was refused")
    expect(not produce(c, "orders", ('{"id":42}', None)) and {"id": 42} in c.rows("orders"), "the tombstone of a customer was taken")
    expect(c.call("PATCH", "/v1/tables/orders/columns/id", {"name": "number"}).status == 400, "a column of the key was renamed at format 7")


main(case)
