"""Promises 1 to 3. A stock etcd is restored from a snapshot of a moment ago, with its revision bumped as etcd advises, under running nodes.
It lacks one acknowledged delete, and may have every rollback marker. The nodes must not serve it, and neither must their next starts."""
from _durability_parts import *
from _stock_etcd import Etcd
from harness import *


def case():
    c = Cluster()
    etcd = Etcd(c)
    c.create("t")
    write(c, "t", 0, 1)
    before = keys(c, "rollback-markers/")[-1]
    assert wait_until(lambda: keys(c, "rollback-markers/")[-1] != before, 30, 0.01)
    copy_disk(c, "etcd", "snapshot")
    c.call("DELETE", "/v1/tables/t/rows?where=id.eq.1").ok()
    etcd.restore("snapshot")
    served = wait_until(lambda: any(ids(c, "t", node=node, timeout=1) == [0, 1] for node in c.nodes), 4)
    expect(not served, "a running node returns the deleted row")
    c.kill(*c.nodes)
    start(c, ready=False)
    expect(not c.await_ready(seconds=4) or ids(c, "t") == [0], "the nodes start, and return the deleted row")


main(case)
