# needs: kafka
"""docs/reference/kafka.md: a row's Kafka key never changes, wherever the names of its key's columns go."""
from _copies import Consumer, keyed
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "parcels", "note:string")
    c.append("parcels", [{"id": 1}]).ok()
    for column, name in ("id", "first"), ("first", "id"), ("id", "second"), ("note", "id"):
        c.call("PATCH", f"/v1/tables/parcels/columns/{column}", {"name": name}).ok()
        keys = [key for key, _ in Consumer(c, "parcels").to_the_end().records]
        expect(keys == [b'{"id":1}'], f"after {column} has become {name}, the keys are {keys}")
    c.call("DELETE", "/v1/tables/parcels/rows?where=second.eq.1").ok()
    keys = [key for key, _ in Consumer(c, "parcels").to_the_end().records]
    expect(keys == [b'{"id":1}'], f"the tombstone of a delete has the key {keys}")


main(case)
