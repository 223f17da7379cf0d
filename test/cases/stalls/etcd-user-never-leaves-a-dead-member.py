# seconds: 600
# takes: 60
"""Nodes that may not ask etcd for its status never leave the first member in --catalog, so the death of that one follower of three
stops all writes. Each member is killed in turn, the followers first, under 100 writes a second. No node may be evicted and no write
may wait over 15 s. While only followers die, none may be refused either."""
import time

from _steady_load import PATIENCE, Load, evictions, percentile
from _strict_etcd import PASSWORD, ask, move_to_strict_etcd
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 3")
    members = move_to_strict_etcd(c, 3)
    load, longest = Load(c, rate=100, tables=8), []
    time.sleep(2)
    for name, url in members.items():
        expect(load.refusal == "none", f"a write was refused after one follower of three died: {load.refusal}")
        before = len(load.writes)
        c.kill(name)
        time.sleep(6)
        longest.append(round(percentile(load.writes[before:], 1), 2))
        c.start(name)
        assert wait_until(lambda url=url: ask(url, "auth/authenticate", name="root", password=PASSWORD), 30)
    load.stop(PATIENCE + 1)
    summary = f"the longest waits after each death were {longest} s, and there were {evictions(c)} evictions"
    expect(not load.overdue() and not evictions(c), summary)
    load.check()
    return summary


main(case)
