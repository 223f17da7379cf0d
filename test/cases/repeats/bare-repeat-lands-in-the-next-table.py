"""Promise 1. A write without Turntable-Generation lands, and its answer is lost. Before the repeat, another table gets the name:
once by a drop, under a key, and once by a rename, under a producer's sequence. The repeat must not land there too.
It has the same bytes as a new write from a sender that has started again, which must land."""
from harness import Cluster, expect, main


def case():
    cluster, doubled = Cluster("--nodes 1"), []
    for table, name, passing in [("dropped", {"Idempotency-Key": "once"}, ("DELETE", None)),
                                 ("renamed", {"Turntable-Producer": "depot", "Turntable-Sequence": "1"}, ("PATCH", {"name": "old"}))]:
        cluster.create(table)
        cluster.append(table, [{"id": 1}], headers=name).ok()
        cluster.call(passing[0], f"/v1/tables/{table}", passing[1]).ok()
        cluster.create(table)
        cluster.append(table, [{"id": 1}], headers=name)
        doubled += [table] * len(cluster.rows(table))
    expect(not doubled, f"the repeat landed again after its table was {' or '.join(doubled)}")


main(case)
