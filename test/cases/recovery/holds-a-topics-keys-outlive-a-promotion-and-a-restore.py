# needs: kafka
"""docs/reference/kafka.md: topics come back with a restore. So do the spelling that an admin has stated for a topic's keys, and the mark of one whose keys name other rows."""
from _copies import keyed, produce
from _durability_parts import add_part, must, restore_anyway
from _regions import lose_the_region, mirror_once, move_nodes, promote
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    for table in "parcels", "orders":
        keyed(c, table)
    must(c.cli("topic", "set", "parcels", "parcels", "--keys", "text"))
    assert len(produce(c, "parcels", ("1", '{"id":1}'), ("2", '{"id":2}'))) == 2
    assert produce(c, "orders", ('{"id":7}', '{"id":42}'))
    mirror_once(c, copy)
    lose_the_region(c)

    def check(when: str, parcel: int) -> None:
        expect(produce(c, "parcels", (str(parcel), None)) and {"id": parcel} not in c.rows("parcels"), f"after {when}, a tombstone in the stated spelling removes nothing")
        expect(not produce(c, "orders", ('{"id":42}', None)) and c.rows("orders") == [{"id": 42}], f"after {when}, the tombstone of a customer was taken")

    promote(c, copy)
    move_nodes(c, copy)
    check("a promotion", 1)
    c.kill("spare", *c.nodes)
    must(restore_anyway(c, catalog=add_part(c, "third", "catalog", 9120), store=copy, bare=True))
    move_nodes(c, copy, catalog="third")
    check("a restore", 2)


main(case)
