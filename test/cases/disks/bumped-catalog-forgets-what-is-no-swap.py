# takes: 40
"""docs/guarantees.md: "A catalog that has gone back in time is noticed and refused". A stock etcd is restored, with its revision bumped, from a snapshot
of just before a change that is no swap. The node has crashed with it, and must not start. The right etcd is then put back, and the next kind is tried."""
from _ingest_kafka import Connection
from _durability_parts import *
from _stock_etcd import Etcd
from harness import *


def case():
    c = Cluster("--nodes 1")
    etcd = Etcd(c)
    c.create("t"), c.new_token("leaked", "read")
    for i, (what, change) in enumerate({
        "a revocation": lambda: c.call("DELETE", "/v1/tokens/leaked").ok(),
        "a new table": lambda: c.create("new"),
        "a token": lambda: c.new_token("depot", "append"),
        "a namespace": lambda: c.call("POST", "/iceberg/rw/v1/namespaces", {"namespace": ["north"]}).ok(),
        "a producer's id": lambda: Connection(c).new_id(),
    }.items()):
        before = keys(c, "spare-markers/")[-1:]
        assert wait_until(lambda: keys(c, "spare-markers/")[-1:] != before, 30, 0.01)
        time.sleep(0.1)
        copy_disk(c, "etcd", f"snapshot-{i}")
        change()
        c.kill(*c.nodes)
        etcd.restore(f"snapshot-{i}")
        start(c, ready=False)
        assert wait_until(lambda: not c.is_running(c.nodes[0]) or c.await_ready(seconds=0.2), 30)
        expect(not c.is_running(c.nodes[0]), f"{what} was acknowledged, and is lost unnoticed")
        assert "older than it has been" in c.log(c.nodes[0])[-1000:], c.log(c.nodes[0])[-1000:]
        c.kill("etcd")
        etcd.run("etcd", 2379)
        start(c)


main(case)
