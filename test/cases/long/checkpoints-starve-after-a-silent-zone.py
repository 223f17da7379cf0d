"""Some seconds after a silent zone is back, all writes of the hot table are refused, because its checkpoint gets no CPU.

The checkpoint queues for idle CPU after each millisecond, behind lookups and thousands of connections that have hung up.
The brief promises that a dead peer delays other writers by at most 15 s. It needs 16 cores."""
# takes: 130
# fails: healthy nodes was (\d|1[0-4])\.\d s; waits were normal (1[6-9]|2\d) s after the fault; .*; 0 were given up
import harness
from _collapse_capacity import THREE_NODES, capacity
from _collapse_load import CONTROL, Run

LOAD = 0.9 * 2 / 3  # of the capacity without lookups, which is nine tenths of that of the two nodes that are left


def case():
    rate, fault = int(LOAD * capacity()), "" if CONTROL else "--faults pause-zone --fault-length 30s"
    run = Run(THREE_NODES + f"--rate {rate} --probes lookup={rate // 20} --warmup 12s --duration 54s --give-up 20s {fault}", generator_cores=6)
    return run.judge(more=f"; the load was {rate} a second; {run.summary.get('status_429', 0):.0f} attempts got 429, "
                     f"and {run.report['counts'].get('failed_probes', 0)} lookups failed")


harness.main(case)
