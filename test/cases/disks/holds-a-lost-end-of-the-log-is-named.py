"""docs/recovery.md: a restore names each loss, and asks for nothing after a plain crash. A delete is the cluster's last request.
The catalog is lost with the last part of the version log, which must be refused. With that part put back, one command is enough."""
import time

from _durability_parts import get, ids, keys, lose_catalog, s3, start, tool, write
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("t"), c.create("empty")
    write(c, "t", 1, 2)
    time.sleep(2)
    before = keys(c, "stamps/")
    c.call("DELETE", "/v1/tables/t/rows?where=id.eq.1").ok()
    time.sleep(5)
    c.kill(*c.nodes)
    lost = {key: get(c, key) for key in keys(c, "stamps/") if key not in before}
    for key in lost:
        s3(c, "DELETE", f"/turntable/{key}")
    assert lost and not any(key.endswith(".manifest") for key in keys(c, "tables/"))
    lose_catalog(c)
    done = tool(c, "restore")
    expect(done.returncode and "version log is lost" in done.said and "deleted rows back" in done.said, done.said)
    for key, body in lost.items():
        s3(c, "PUT", f"/turntable/{key}", body)
    done = tool(c, "restore")
    expect(done.returncode == 0, done.said)
    start(c)
    expect(ids(c, "t") == [2] and ids(c, "empty") == [], f"the table has {ids(c, 't')}")


main(case)
