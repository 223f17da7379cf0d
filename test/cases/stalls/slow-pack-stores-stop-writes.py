# takes: 45
"""Every request to each of the three pack stores takes 2.5 s longer. Each write must still be acknowledged within 15 s, retries included."""
import time

from _steady_load import PATIENCE, Load, percentile
from _store_proxy import Proxy
from harness import Cluster, expect, main

DELAY = 2.5


def case():
    c = Cluster("--nodes 3 --pack-stores 3")
    proxies = [Proxy(c, name) for name in c.names("pack-store")]
    load = Load(c, rate=20, try_timeout=PATIENCE)
    time.sleep(3)
    assert len(proxies) == 3 and load.writes[0].version, "writes fail without any delay"
    for proxy in proxies:
        proxy.on_request = lambda request: time.sleep(DELAY)
    time.sleep(30)
    load.stop(PATIENCE + 1)
    expect(not load.overdue(), f"{load.overdue()}; the last refusal: {load.refusal}")
    for proxy in proxies:
        proxy.on_request = lambda request: None
    load.check()
    return f"the median wait was {percentile(load.writes, 0.5):.1f} s, and the longest {percentile(load.writes, 1):.1f} s"


main(case)
