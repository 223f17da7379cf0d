# takes: 40
"""The store is behind a proxy that restarts, and from then on needs 5 s to take up each new connection. After that a connection is as fast as ever.
Each write must still be acknowledged within 15 s, retries included. None is, for as long as the proxy stays so."""
import time

from _steady_load import PATIENCE, Load, percentile
from _store_proxy import Proxy
from harness import Cluster, expect, main

DELAY = 5


def case():
    c = Cluster("--nodes 3")
    proxy = Proxy(c)
    load = Load(c, rate=5, try_timeout=PATIENCE)
    time.sleep(3)
    assert load.writes[0].version, "writes fail without any delay"
    proxy.on_connection = lambda: time.sleep(DELAY)
    proxy.end_connections()
    time.sleep(30)
    load.stop(PATIENCE + 1)
    expect(not load.overdue(), f"{load.overdue()}; the last refusal: {load.refusal}")
    load.check()
    return f"the median wait was {percentile(load.writes, 0.5):.1f} s, and the longest {percentile(load.writes, 1):.1f} s"


main(case)
