"""A bucket is copied object by object, and its markers hold no time, as those of earlier releases and of a full store don't."""
import concurrent.futures
import datetime
import time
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
from harness import Cluster, expect, wait_until

MARKERS = "rollback-markers/"


def restore_on_a_copy(markers: int) -> None:
    """The cluster has left so many markers when it is copied."""
    c = Cluster("--nodes 1", epoch_length="5s")
    c.create("scans")
    assert wait_until(lambda: len(keys(c, MARKERS)) >= markers, 180, 1)
    stop(c)
    saved = {key: b"" if key.startswith(MARKERS) else get(c, key) for key in map(urllib.parse.quote, keys(c, ""))}
    start(c)
    time.sleep(12)  # which is longer than the slack
    write(c, "scans", 1)
    failed_at = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="seconds")
    c.kill(*c.nodes, "store")
    lose_catalog(c)
    bucket = add_part(c, "new", "store", 9101)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda key: put(c, key, saved[key], "new"), saved))
    done = tool(c, "restore", "--failed-at", failed_at, store=bucket)
    expect(done.returncode == 1 and "--accept-loss" in done.said, "restore has named no loss on a copy that lacks an acknowledged write")
