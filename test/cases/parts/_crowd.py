"""Many nodes join a large cluster that is short of CPU."""
import contextlib
import os
import time

from _steady_load import PATIENCE, Load, evictions, percentile
from harness import Cluster, expect, wait_until


def confine(pid: int, cores: list[int]) -> None:
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def crowd_joins(members: int, joiners: int, cores: int, rate: int) -> str:
    c = Cluster(f"--nodes {members + joiners}")
    everyone, shared = c.nodes, sorted(os.sched_getaffinity(0))[-cores:]
    c.nodes, late = everyone[:members], everyone[members:]

    def size() -> int:
        reply = c.call("GET", "/v1/cluster")
        return reply.status == 200 and len(reply.json()["nodes"])

    c.kill(*late)
    assert wait_until(lambda: size() == members, 60)
    for name in c.nodes:
        confine(c.parts[name]["pid"], shared)
    for name in late:
        c.parts[name]["argv"][:0] = ["/usr/bin/taskset", "-c", ",".join(map(str, shared))]
    evicted, load = evictions(c), Load(c, rate, tables=40)
    time.sleep(8)
    began, before = time.monotonic(), len(load.writes)
    c.start(*late)
    joined = wait_until(lambda: size() == len(everyone), 30, step=0.5)
    took = time.monotonic() - began
    time.sleep(8)
    load.stop(PATIENCE + 1)
    c.nodes = everyone
    evicted = evictions(c) - evicted
    summary = (f"{'all' if joined else 'not all'} had joined after {took:.1f} s; {evicted} evictions; "
               f"{load.overdue() or f'the longest wait was {percentile(load.writes[before:], 1):.1f} s'}")
    expect(joined and not evicted and not load.overdue(), summary)
    load.check()
    return summary
