"""P46: removed values are gone within --erase-within. Erasure counts that time in epochs, and a node ends an epoch only once it has itself seen it
for a whole epoch's length. So while no node lives that long, no epoch ends. Here the only node restarts again and again, for two and a half epochs."""
from harness import *

EPOCH = 6


def case():
    cluster = Cluster("--nodes 1", epoch_length=f"{EPOCH}s")
    epoch = lambda: next(line for line in cluster.call("GET", "/metrics").ok().text.splitlines() if line.startswith("turntable_epoch "))
    cluster.create("scans")
    first, until = epoch(), time.monotonic() + 2.5 * EPOCH
    while time.monotonic() < until:
        cluster.kill(*cluster.nodes)
        cluster.start(*cluster.nodes)
        assert cluster.await_ready(seconds=60)
        time.sleep(1)
    expect(epoch() != first, f"after {2.5 * EPOCH} s of restarts, the metrics still say {first}")


main(case)
