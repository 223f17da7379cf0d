"""docs/kafka.md: "A committed offset is as safe as a row". A member's commit 20 lies on a link that loses its packets. Through another node it rewinds and commits 5.
The group's coordinator then changes, and TCP delivers the old commit. The group must stay at 5. There are many groups, so that some have the node that stops as their coordinator."""
from _ingest_kafka import drop_packets
from _known_kafka import Client
from harness import Cluster, expect, main, wait_until


def case() -> None:
    cluster = Cluster("--nodes 3")
    cluster.create("t")
    links = {f"group-{n}": Client(cluster, 0) for n in range(16)}
    for group, old in links.items():  # A cluster's first request about groups may be told to retry. A join of version 0 would then wait for its own first attempt's session.
        assert old.commit(group, ["t"], 3) == 0
    places = {group: old.join(group, "t") for group, old in links.items()}
    for group, old in links.items():
        assert old.commit(group, ["t"], 4, places[group]) == 0
    new = Client(cluster, 1)
    drop_packets(f"tcp sport {{ {', '.join(str(old.link.getsockname()[1]) for old in links.values())} }}")
    for group, old in links.items():
        old.begin_commit(group, ["t"], 20, places[group])
        assert new.commit(group, ["t"], 5, places[group]) == 0
    cluster.kill(cluster.nodes[2])
    assert wait_until(lambda: all(new.committed(group, "t") == 5 for group in links), 30)
    cluster.heal()
    for old in links.values():
        old.incoming.read(4)  # Its answer, or a hang-up.
    found = [new.committed(group, "t") for group in links]
    expect(set(found) == {5}, f"the last acknowledged commit of every group was 5, and they are at {found}")


main(case)
