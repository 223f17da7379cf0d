# takes: 70
"""docs/reference/restore.md: "A main store whose evidence ends over ten seconds before `--failed-at` counts as a loss."
A bucket is copied object by object, and its markers hold no time, as those of earlier releases and of a full store don't."""
import concurrent.futures
import urllib.parse

from _durability_parts import (
    add_part,
    get,
    keys,
    lose_catalog,
    put,
    start,
    stop,
    tool,
    write,
)
from harness import Cluster, expect, main, wait_until

MARKERS = "rollback-markers/"


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="5s")
    c.create("scans")
    assert wait_until(lambda: len(keys(c, MARKERS)) >= 26, 180, 1)
    stop(c)
    saved = {key: b"" if key.startswith(MARKERS) else get(c, key) for key in map(urllib.parse.quote, keys(c, ""))}
    start(c)
    write(c, "scans", 1)
    c.kill(*c.nodes, "store")
    lose_catalog(c)
    bucket = add_part(c, "new", "store", 9101)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda key: put(c, key, saved[key], "new"), saved))
    done = tool(c, "restore", "--failed-at", "5s", store=bucket)
    expect(done.returncode == 1 and "--accept-loss" in done.said, "restore has named no loss on a copy that lacks an acknowledged write")


main(case)
