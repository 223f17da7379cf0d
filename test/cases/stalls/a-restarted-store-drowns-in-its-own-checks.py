"""Promise 4: a node that has lost the store "takes writes again within 15 s of the fault's end" (docs/guarantees.md).

The catalog hangs for 2.5 s, so uploaded writes queue up. The store is killed just then, and is back 4 s later. By then the load has ended.
Every request that is told of the restart makes a check of its own, with one HEAD for each pack of that queue. Each node's probes
begin three more checks a second, and none is given up. They share the store, so hardly any ends, and the nodes refuse all writes.

So that the machine's speed doesn't matter, the store serves as many reads a second as the queue has packs, which is usually about 1,800.
One check for each node then takes 4 s in all.
With CONTROL=1 the store is paused, and not killed. With CONTROL=2 it is killed, but the catalog does not hang."""
# takes: 45
import os
import time

from _steady_load import PATIENCE, Load
from _stress_parts import await_store, first_writes, meter_reads, total, watch_cpu
from harness import Cluster, expect, main

CONTROL, WATCHED = os.environ.get("CONTROL"), 30
HEADS, PUTS = (f'turntable_store_requests_total{{method="{method}"' for method in ("HEAD", "PUT"))


def case():
    c = Cluster("--nodes 4")
    meter = meter_reads(c, 2000)
    load, catalog = Load(c, 1000, tables=8), [] if CONTROL == "2" else c.names("catalog")
    time.sleep(4)
    puts = total(c, PUTS)
    c.pause(*catalog)
    time.sleep(2.4)
    puts = total(c, PUTS) - puts
    (c.pause if CONTROL == "1" else c.kill)("store")
    c.resume(*catalog)
    load.stop()
    time.sleep(4)
    assert puts >= 400, f"only {puts} packs were uploaded meanwhile"
    meter.rate.value = puts

    heads, cpu = total(c, HEADS), watch_cpu()
    (c.resume if CONTROL == "1" else c.start)("store")
    await_store(c)
    waits = first_writes(c, "t0", WATCHED)
    summary = (f"with the store back, the nodes took writes after {', '.join(f'over {WATCHED}' if w is None else str(w) for w in waits)} s, "
               f"and sent it {total(c, HEADS) - heads} HEADs for {puts} packs; {cpu()}")
    assert not meter.errors.value, "the proxy has failed"
    expect(all(w is not None and w <= PATIENCE for w in waits), summary)
    load.check()
    return summary


main(case)
