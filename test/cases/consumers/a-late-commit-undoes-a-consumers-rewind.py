"""docs/kafka.md: "A committed offset is as safe as a row". docs/guarantees.md: a cut "may cost time, but never a right answer".
A member sends the commit 20 on a link that loses its packets for a second, gives up and hangs up. Through another node it commits 20, rewinds, and commits 5,
which is acknowledged. TCP then delivers the old commit, so the group is at 20, and the records 5 to 19 are skipped after a rebalance.
The control is the same with a late commit that would move the offset back, which is stopped."""
import time

from _ingest_kafka import drop_packets
from _known_kafka import Client
from harness import Cluster, expect, main


def after_a_late_commit(cluster, group, late, last):
    old = Client(cluster, 0)
    place = old.join(group, "t")
    assert old.commit(group, ["t"], 10, place) == 0
    drop_packets(f"tcp sport {old.link.getsockname()[1]}")
    old.begin_commit(group, ["t"], late, place)
    old.incoming.close(), old.link.close()
    time.sleep(1)
    new = Client(cluster, 1)
    assert new.commit(group, ["t"], late, place) == 0 and new.commit(group, ["t"], last, place) == 0 and new.committed(group, "t") == last
    cluster.heal()
    time.sleep(5)
    return new.committed(group, "t")


def case():
    cluster = Cluster("--nodes 2")
    cluster.create("t")
    assert after_a_late_commit(cluster, "control", late=15, last=20) == 20
    found = [after_a_late_commit(cluster, f"group-{n}", late=20, last=5) for n in range(3)]
    expect(20 not in found, f"the last acknowledged commit of three groups was 5, and they are at {found}")


main(case)
