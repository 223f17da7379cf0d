# takes: 70
"""docs/reference/restore.md: a main store counts as a loss only if its "evidence ends over ten seconds before `--failed-at`".
docs/reference/stores.md: with a slow store, "writes, reads and maintenance go on as slowly as the store".

Uploads take 4 s to reach the bundled store, and writes go on. The node and the catalog are then lost. The store has never restarted or been copied,
but a restore is refused as one that would lose data. In the control, uploads take 1 s."""
import time

import _durability_parts as parts
from _store_proxy import Proxy
from harness import Cluster, expect, main, wait_until


def play(delay):
    c = Cluster("--nodes 1")
    c.create("scans")
    proxy, markers = Proxy(c), set()
    proxy.on_request = lambda request: time.sleep(delay if request.command == "PUT" else 0)
    assert wait_until(lambda: c.append("scans", [{"id": 0}], key="first").status == 200, 60)
    proxy.on_answer = lambda request, _: request.command == "PUT" and "/rollback-markers/" in request.path and markers.add(request.path)
    assert wait_until(lambda: markers, 60)
    failed_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 7))  # which leaves less of the slack than an upload takes
    c.kill(*c.nodes)
    parts.lose_catalog(c)
    time.sleep(8)
    done = parts.tool(c, "restore", "--failed-at", failed_at)
    c.down()
    return done


def case():
    parts.must(play(1))
    done = play(4)
    expect(done.returncode == 0, f"restore takes a slow store for a copy: {done.said}")


main(case)
