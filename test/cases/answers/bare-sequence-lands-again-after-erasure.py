# fails: the write had landed in a table that was dropped and erased, and its repeat landed in the new one
"""docs/guarantees.md: a producer's sequence numbers are remembered "for ever", and a repeat without its generation "is refused, or recognized by its key in a renamed table".
A numbered write lands, and its table is dropped and created anew. The repeat is refused, which is the control. Once the old table is erased, the same repeat
lands, so an erased row is back. Short epochs only compress time: by default the repeat is over five days late."""
from harness import Cluster, expect, main, wait_until

NAME = {"Turntable-Producer": "depot-9", "Turntable-Sequence": "1"}


def case():
    cluster = Cluster("--nodes 2", epoch_length="100ms", erase_within="12s")
    cluster.create("scans")
    cluster.append("scans", [{"id": 1}], headers=NAME).ok()
    cluster.call("DELETE", "/v1/tables/scans").ok()
    cluster.create("scans")
    assert cluster.append("scans", [{"id": 1}], headers=NAME).status == 409
    assert wait_until(lambda: not cluster.call("GET", "/v1/tables?dropped=true").ok().json()["tables"], 60)
    reply = wait_until(lambda: (r := cluster.append("scans", [{"id": 1}], headers=NAME, node=1)).status == 200 and r, 10, 1)
    expect(not cluster.rows("scans"), f"the write had landed in a table that was dropped and erased, and its repeat landed in the new one: {reply and reply.text}")


main(case)
