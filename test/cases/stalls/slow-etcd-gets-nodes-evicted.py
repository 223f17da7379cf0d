# seconds: 600
# takes: 70
# fails: writes waited over 15 s, and 0 were never acknowledged; 0 evictions; 6 nodes name the cause
"""The disk of a stock etcd, which hands over to no one, takes 600 ms for each sync, under 100 writes a second. The nodes must
wait for it: none may be evicted, every write must land, and each node must name the cause.
Writes that the depots gave up must land once the disk is quick again, which is judged before the known bug is."""
import time

from _slow_disk import slow_disk
from _steady_load import PATIENCE, Load, evictions, metric, percentile
from _stock_etcd import Etcd
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 6")
    Etcd(c)
    load = Load(c, rate=100, tables=40)
    time.sleep(5)
    evicted = evictions(c)
    with slow_disk(c, "etcd", 600):
        time.sleep(30)
        named = [n for n in c.nodes if "the catalog is slow" in c.log(n) and metric(c, "turntable_catalog_slow", n)]
        load.stop(PATIENCE + 1)
        evicted = evictions(c) - evicted
    waits = load.overdue() or f"p50 was {percentile(load.writes, 0.5):.1f} s, and the longest wait {percentile(load.writes, 1):.1f} s"
    summary = f"{waits}; {evicted} evictions; {len(named)} nodes name the cause; last refusal: {load.refusal}"
    in_time = not load.overdue()
    load.send_the_rest(120)
    load.check()
    expect(not evicted and in_time and named == c.nodes, summary)
    return summary


main(case)
