# needs: readers
# takes: 300
# seconds: 900
"""docs/guarantees.md: "No input crashes a node". `--memory` is "how much the node may use". Six tables have 900 million rows each, and every other row
is deleted. Each delete is checked against the whole of a node's memory, and passes. One read of one row from each table, all at once, then takes a node of 1 GiB
over its memory. With CONTROL=1 only one table has a delete."""
import concurrent.futures
import os

from _hostile_parts import MemoryLimit
from _known_billions import fill
from _removal_common import delete
from harness import Cluster, expect, main

TABLES = [f"t{n}" for n in range(6)]


def case():
    c = Cluster("--nodes 2")
    limit = MemoryLimit(c, *c.nodes)
    for table in TABLES:
        fill(c, table, 900)
    with concurrent.futures.ThreadPoolExecutor(len(TABLES)) as pool:
        chosen = TABLES[:1] if os.environ.get("CONTROL") else TABLES
        print(*pool.map(lambda table: delete(c, table, "odd.eq.true", node=TABLES.index(table), timeout=600).text, chosen), limit.peaks)
        limit.expect_alive("the deletes")
        for _ in range(3):
            print(*pool.map(lambda table: c.call("GET", f"/v1/tables/{table}/rows?limit=1", timeout=100).status, TABLES), limit.peaks)
    limit.expect_alive("a read of one row from each table")
    expect(max(limit.peaks.values()) <= 1024, f"the nodes of 1 GiB took {limit.peaks} MiB")


main(case)
