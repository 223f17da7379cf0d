# takes: 60
"""docs/reference/iceberg.md, of an outside catalog: entries follow a rename, and go with a drop. All settings but --publish-catalog are the defaults.

Two published tables are renamed and dropped, and the catalog is lost within the next seconds. A restore forgets under which names the outside
catalog has them, so the old entries stay for good. The renamed table's old name goes on showing its rows of then. With CONTROL=1 the nodes only crash."""
import os
import time

from _durability_parts import lose_catalog, must, start, tool
from _engines_outside import Outside
from harness import Cluster, expect, main, wait_until


def case():
    outside = Outside()
    c = Cluster("--nodes 1", publish_catalog=outside.url)
    for table in ("scans", "dropped"):
        c.create(table)
        c.append(table, [{"id": 1}]).ok()
        c.call("PATCH", f"/v1/tables/{table}", {"publish": {"every": "1m", "keep": "7d"}}).ok()
    assert wait_until(lambda: len(outside.entries) == 2, 60)
    time.sleep(1)
    c.call("PATCH", "/v1/tables/scans", {"name": "renamed"}).ok()
    c.call("DELETE", "/v1/tables/dropped").ok()
    c.kill(*c.nodes)
    if not os.environ.get("CONTROL"):
        lose_catalog(c)
        must(tool(c, "restore"))
    start(c)
    assert wait_until(lambda: "renamed" in outside.entries, 60)
    expect(wait_until(lambda: list(outside.entries) == ["renamed"], 70), f"the outside catalog still has {outside.entries}")


main(case)
