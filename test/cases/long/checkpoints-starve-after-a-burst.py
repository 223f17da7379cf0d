"""After a burst that the nodes can't quite take, they land fewer writes than before it, and stay behind.

The hot table's checkpoint gets only idle CPU, so its tail fills and its writes are refused. It needs 16 cores."""
# takes: 140
import harness
from _collapse_capacity import THREE_NODES, capacity
from _collapse_load import CONTROL, Run

WARMUP, BURST = 12, 20
LOAD = 0.55  # of the capacity without lookups, so the burst is a tenth above that


def case():
    rate = int(LOAD * capacity())
    run = Run(THREE_NODES + f"--rate {rate} --probes lookup={rate // 20} "
              f"--warmup {WARMUP}s --duration 55s --give-up 30s {'' if CONTROL else f'--burst {BURST}s'}", generator_cores=6)
    during = sum(second["acknowledged"] for second in run.seconds[WARMUP:WARMUP + BURST]) // BURST
    return run.judge(ended=WARMUP + BURST, more=f"; the load was {rate} a second, and the burst got {during}; "
                     f"{run.summary.get('status_429', 0):.0f} attempts got 429, and {run.report['counts'].get('failed_probes', 0)} lookups failed")


harness.main(case)
