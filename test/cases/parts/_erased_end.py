"""What the cases share in which the catalog is lost around the erasure of the table scans."""
from _durability_parts import Proxy, lose_catalog, must, start, stop, tool
from _kafka_wire import Wire
from harness import Cluster, expect


def drop_scans(refused):
    """Returns a cluster that has dropped scans. From then on, its store answers 503 to each request for which `refused` is true."""
    c = Cluster("--nodes 1", epoch_length="200ms", erase_within="24s")
    stop(c)
    proxy = Proxy(c)
    start(c)
    c.create("scans")
    c.append("scans", [{"id": 1}]).ok()
    c.create("other")
    await_settings_log(c, "north")
    proxy.before = lambda request: refused(request) and request.refuse(503)
    c.call("DELETE", "/v1/tables/scans").ok()
    return c, proxy


def await_settings_log(c, new_namespace):
    c.call("POST", "/iceberg/rw/v1/namespaces", {"namespace": [new_namespace]}).ok()


def expect_small_offsets_after_a_restore(c, proxy):
    stop(c)
    proxy.before = lambda request: None
    lose_catalog(c)
    assert "WARNING" not in must(tool(c, "restore")).said
    start(c)
    c.create("scans")
    c.append("scans", [{"id": 2}]).ok()
    end = max(answer[2] for answer in Wire(c, 0).offsets("scans", -1).values())
    expect(end < 10_000_000, f"after a restore that lost nothing, the offsets of scans jump from 1 to {end:,}")
