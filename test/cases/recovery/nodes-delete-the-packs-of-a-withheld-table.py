"""Promise 1. A replay has withheld a table for a damaged pack, and the nodes run on for 80 epochs.
They must keep the packs that the table needs, so that a restore loses nothing once the damage is mended."""
import time

from _core_tools import epoch
from _durability_parts import SHORT, get, keys, put, start, stop, tool
from _unstamped import Unstamped
from harness import expect, main, wait_until


def case() -> None:
    writes = Unstamped(last="ba")
    c = writes.cluster
    assert writes.etcd
    c.kill(*c.nodes)
    time.sleep(0.5)  # for any copy that the proxy is still passing on
    last = set(keys(c, "packs/")) - set(writes.packs_before_last)

    def invert() -> None:
        for key in last & set(keys(c, "packs/")):
            put(c, key, bytes(byte ^ 255 for byte in get(c, key)))

    invert()
    writes.go_back()
    start(c, SHORT)
    assert c.call("GET", "/v1/tables/a/rows").status == 503
    end = epoch(c) + 80
    assert wait_until(lambda: epoch(c) >= end, 120)
    stop(c)
    invert()
    done = tool(c, "restore", "--overwrite", catalog=writes.etcd.url)
    expect(done.returncode == 0, f"the packs that are left are mended, and the restore says: {done.said}")
    start(c)
    writes.check("after the restore")


main(case)
