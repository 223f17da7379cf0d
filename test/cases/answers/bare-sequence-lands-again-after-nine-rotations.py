# takes: 52
"""docs/guarantees.md: a producer's sequence numbers are remembered "for ever", and a repeat without its generation "is refused, or recognized by its key in a renamed table".
A numbered write lands, and its table is rotated nine times: renamed, and created anew. The repeat then lands in the newest table too, while the first
still has the row. The control has eight rotations. Short epochs only compress time: by default the first rotation must be 41 minutes ago."""
from _core_tools import epoch
from harness import Cluster, expect, main, wait_until

NAME = {"Turntable-Producer": "depot-9", "Turntable-Sequence": "1"}


def case():
    cluster, rotations = Cluster("--nodes 1", epoch_length="100ms"), {"control": 8, "scans": 9}
    for table, count in rotations.items():
        cluster.create(table)
        cluster.append(table, [{"id": 1}], headers=NAME).ok()
        for day in range(count):
            cluster.call("PATCH", f"/v1/tables/{table}", {"name": f"{table}_{day}"}).ok()
            cluster.create(table)
    later = epoch(cluster) + 100
    assert wait_until(lambda: epoch(cluster) > later, 60)
    assert cluster.append("control", [{"id": 1}], headers=NAME).status == 409
    reply = cluster.append("scans", [{"id": 1}], headers=NAME)
    assert len(cluster.rows("scans_0")) == 1
    expect(not cluster.rows("scans"), f"the write is in scans_0, and its repeat landed in scans too: {reply.text}")


main(case)
