"""A catalog member's disk that is slow to sync, imitated with strace."""
import contextlib
import re
import subprocess
import time
import urllib.parse

from _steady_load import PATIENCE, Load, evictions, percentile
from harness import Cluster, expect, wait_until

NORMAL_WITHIN = 5


@contextlib.contextmanager
def slow_disk(c, member, sync_ms):
    trace = c.directory / f"{member}.syncs"
    strace = subprocess.Popen(["strace", "-f", "-qq", "-o", trace, "-p", str(c.parts[member]["pid"]),
                               "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={sync_ms * 1000}"])
    yield
    strace.terminate()
    assert wait_until(lambda: "DELAYED" in trace.read_text(), 5), "strace has delayed no sync"


def leader(c):
    """It is the member that sends the others the most. Members talk on the port after the one for nodes."""
    members = c.names("catalog")
    urls = [urllib.parse.urlsplit(c.parts[name]["url"]) for name in members]
    counters = "".join(f"ip saddr {url.hostname} tcp sport {url.port + 1} counter;" for url in urls)
    rules = f"table ip sent {{ chain input {{ type filter hook input priority 0; {counters} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(2)
    sent = re.findall(r"bytes (\d+)", subprocess.check_output(["nft", "list", "table", "ip", "sent"], text=True))
    *_, (second, _), (most, name) = sorted(zip(map(int, sent), members))
    assert most > 1.3 * second, "no member stands out as the leader"  # At rest it sends only 1.6 to 2.2 times as much.
    return name


def slow_leader(sync_ms, seconds):
    """No write may wait over 15 s, no node may be evicted, and waits must soon be normal again while the disk stays slow."""
    c = Cluster("--nodes 6 --catalog-members 3 --store-profile s3")
    load = Load(c, rate=300, tables=40)
    time.sleep(8)
    slow, evicted = leader(c), evictions(c)
    calm = [w for w in load.writes[3 * load.rate:] if w.version]
    with slow_disk(c, slow, sync_ms):
        began = time.monotonic()
        time.sleep(seconds)
        load.stop(PATIENCE + 1)
        evicted = evictions(c) - evicted

    later = [w for w in load.writes if w.due > began + NORMAL_WITHIN]
    normal = percentile(later, 0.5) <= 2 * percentile(calm, 0.5) and percentile(later, 0.99) <= max(3 * percentile(calm, 0.99), 1)
    waits = (f"from {NORMAL_WITHIN} s on p50 and p99 are {percentile(later, 0.5):.2f} and {percentile(later, 0.99):.2f} s, "
             f"against {percentile(calm, 0.5):.2f} and {percentile(calm, 0.99):.2f} s before")
    summary = f"{load.overdue() or f'the longest wait was {percentile(load.writes, 1):.1f} s'}; {evicted} evictions; {waits}"
    expect(normal and not evicted and not load.overdue(), summary)
    load.check()
    return summary
