"""Promise 4: a node "takes writes again within 15 s of the fault's end" (docs/guarantees.md).

The catalog is killed under load, and started again at once. The load ends. One node then reads the last packs, to plan a replay.
If that takes over 2.5 s, all other nodes begin to read the same packs, however well the first is getting on. They share the store,
so the plan takes several times as long, and no node takes a write meanwhile.

The store serves 750 reads a second, so that the machine's speed doesn't matter. One plan needs about 4 s of that.
With CONTROL=1 there are two nodes and not twelve, with the same load, store and fault."""
# takes: 70
import os
import re
import time

from _steady_load import PATIENCE, Load, percentile
from _stress_parts import first_writes, meter_reads, total, watch_cpu
from harness import Cluster, expect, main, wait_until

GETS, WATCHED = 'turntable_store_requests_total{method="GET"', 45


def case():
    c = Cluster(f"--nodes {2 if os.environ.get('CONTROL') else 12} --store-profile s3 --catalog-latency 5ms")
    meter, [catalog] = meter_reads(c, 750), c.names("catalog")
    load = Load(c, 600, tables=1)
    time.sleep(20)
    usual, serving = percentile(list(load.writes), 0.5), c.log(catalog).count("is serving")
    assert usual < 1, f"writes take {usual:.1f} s before any fault"
    gets = total(c, GETS)
    c.kill(catalog)
    load.stop()
    c.start(catalog)
    assert wait_until(lambda: c.log(catalog).count("is serving") > serving, 60), "the catalog is not back"

    cpu, waits = watch_cpu(), first_writes(c, "t0", WATCHED)
    replays = [took for node in c.nodes for took in re.findall(r"replayed the writes .* (reading=\S+)", c.log(node))]
    summary = (f"with the catalog back, all nodes took writes after {f'over {WATCHED}' if None in waits else max(waits)} s, "
               f"and sent {total(c, GETS) - gets} GETs; replays: {replays}; the usual wait was {usual:.2f} s; {cpu()}")
    assert not meter.errors.value, "the proxy has failed"
    expect(None not in waits and max(waits) <= PATIENCE, summary)
    load.check()
    return summary


main(case)
