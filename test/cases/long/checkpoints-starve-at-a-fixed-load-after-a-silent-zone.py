"""As checkpoints-starve-after-a-silent-zone, but with a fixed load. Where that is about all that the nodes can take, they catch up too slowly. It needs 16 cores."""
# takes: 110
# fails: the longest wait through healthy nodes was
import harness
from _collapse_load import CONTROL, HOT_TABLE, Run


def case():
    fault = "" if CONTROL else "--faults pause-zone --fault-length 30s"
    run = Run(HOT_TABLE + "--depot-tokens=false --traffic= --rate 25000 --probes lookup=1250 --nodes 3 --zones 3 --node-cores 2 "
              f"--node-env TURNTABLE_MEMORY=1GiB --warmup 12s --duration 54s --give-up 20s {fault}", generator_cores=6)
    return run.judge(more=f"; {run.summary.get('status_429', 0):.0f} attempts got 429, and {run.report['counts'].get('failed_probes', 0)} lookups failed")


harness.main(case)
