"""docs/recovery.md: a restore names each loss that has left a trace. A delete is the cluster's last change, and an engine loads the table after it.
The catalog is lost, with all that the version log and the markers have got since. With those put back, one command is enough."""
import time

from _durability_parts import get, ids, keys, lose_catalog, s3, start, tool, write
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1, 2)
    time.sleep(2)
    folders = ("stamps/", "rollback-markers/", "spare-markers/")
    before = {key for folder in folders for key in keys(c, folder)}
    c.call("DELETE", "/v1/tables/t/rows?where=id.eq.1").ok()
    c.call("GET", "/iceberg/v1/namespaces/default/tables/t").ok()
    c.kill(*c.nodes)
    lost = {key: get(c, key) for folder in folders for key in keys(c, folder) if key not in before}
    for key in lost:
        s3(c, "DELETE", f"/turntable/{key}")
    lose_catalog(c)
    done = tool(c, "restore")
    expect(done.returncode and "with 1 rows, but the table ends at version 2 with 2" in done.said, done.said)
    for key, body in lost.items():
        s3(c, "PUT", f"/turntable/{key}", body)
    done = tool(c, "restore")
    expect(done.returncode == 0, done.said)
    start(c)
    expect(ids(c, "t") == [2], f"the table has {ids(c, 't')}")


main(case)
