# takes: 110
"""Every request to the store takes 6 s longer. Writes, reads of what no node has cached, checkpoints, markers, alterations and commands
must all go on, as slowly as the store. Once the nodes have had 15 s to find that out,
no write may be refused, or take longer than five requests."""
import concurrent.futures
import time

from _durability_parts import ids, tool, write
from _steady_load import PATIENCE, Load, evictions, metric, percentile
from _store_proxy import Proxy
from harness import Cluster, expect, main, wait_until

DELAY = 6


def case():
    c = Cluster("--nodes 3", epoch_length="20s")
    c.create("cold")
    c.create("altered")
    write(c, "cold", 1)
    c.call("GET", "/iceberg/v1/namespaces/default/tables/cold").ok()  # which makes a checkpoint
    proxy, markers = Proxy(c), set()
    load = Load(c, rate=20, tables=3, try_timeout=60)
    time.sleep(3)
    proxy.on_request = lambda request: time.sleep(DELAY)
    time.sleep(PATIENCE)

    def checkpoints():
        return sum(metric(c, "turntable_checkpoints_total", node) for node in c.nodes)

    first, before, load.refusal = len(load.writes), checkpoints(), None
    proxy.on_answer = lambda request, _: request.command == "GET" and "-markers/" in request.path and markers.add(request.path)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        read = pool.submit(ids, c, "cold")
        altered = pool.submit(c.call, "PATCH", "/v1/tables/altered", {"name": "renamed"})
        command = pool.submit(tool, c, "verify", "cold", store=proxy.url)
        time.sleep(20)
    expect(read.result() == [1], f"a read got {read.result()}")
    expect(altered.result().status == 200, f"an alteration got {altered.result().text}")
    expect(command.result().returncode == 0, f"verify failed: {command.result().stdout[-300:]}")
    expect(wait_until(lambda: checkpoints() > before, 60), "no checkpoint was made")
    expect(wait_until(lambda: len(markers) > 1, 60), "no marker was recorded")
    load.stop(5 * DELAY)
    later = load.writes[first:]
    expect(not load.refusal, f"a write was refused: {load.refusal}")
    expect(all(w.version for w in load.writes) and percentile(later, 1) < 5 * DELAY, f"a write waited {percentile(later, 1):.1f} s")
    proxy.on_request = lambda request: None
    load.check()
    expect(not evictions(c), "a node was evicted")
    return f"the median wait was {percentile(later, 0.5):.1f} s, and the longest {percentile(later, 1):.1f} s"


main(case)
