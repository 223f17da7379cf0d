# takes: 40
"""Every request to the store takes 2.5 s longer, and all succeed. Each write must still be acknowledged within 15 s, retries included.
None is, although a store that is 1.5 s slower only makes writes slow."""
import time

from _steady_load import PATIENCE, Load, percentile
from _store_proxy import Proxy
from harness import Cluster, expect, main

DELAY = 2.5


def case():
    c = Cluster("--nodes 3")
    proxy = Proxy(c)
    load = Load(c, rate=5, try_timeout=PATIENCE)
    time.sleep(3)
    assert load.writes[0].version, "writes fail without any delay"
    proxy.on_request = lambda request: time.sleep(DELAY)
    time.sleep(30)
    load.stop(PATIENCE + 1)
    expect(not load.overdue(), f"{load.overdue()}; the last refusal: {load.refusal}")
    load.check()
    return f"the median wait was {percentile(load.writes, 0.5):.1f} s, and the longest {percentile(load.writes, 1):.1f} s"


main(case)
