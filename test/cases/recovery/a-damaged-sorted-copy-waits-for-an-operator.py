# fails: after 150 epochs the sorted copy is still damaged
# takes: 40
"""A mere copy should be made again without an operator. Only engines read the rows of a sorted copy, so no node notices damage to them."""
import os

from _core_tools import epoch
from _durability_parts import get, keys, put, tool
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="200ms", file_bytes=1 << 16)
    c.create("scans")
    c.call("PATCH", "/v1/tables/scans", {"sort_by": ["val"]}).ok()
    c.append("scans", [{"id": i, "val": os.urandom(20).hex()} for i in range(500)]).ok()
    assert wait_until(lambda: c.call("GET", "/v1/tables/scans").json().get("unsorted_rows") == 0, 60)
    for key in keys(c, "tables/1/data/"):
        if ".sorted." in key:
            put(c, key, get(c, key)[::-1])
    end = epoch(c) + 150
    assert wait_until(lambda: epoch(c) >= end, 200)
    expect(tool(c, "verify").returncode == 0, "after 150 epochs the sorted copy is still damaged")


main(case)
