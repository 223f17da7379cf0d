"""As checkpoints-starve-after-a-burst, but with a fixed load. Where that is about all that the nodes can take, they catch up too slowly. It needs 16 cores."""
# takes: 120
# fails: the longest wait through healthy nodes was
import harness
from _collapse_load import CONTROL, HOT_TABLE, Run

WARMUP, BURST = 12, 20


def case():
    run = Run(HOT_TABLE + "--depot-tokens=false --traffic= --rate 22000 --probes lookup=1100 --nodes 3 --zones 3 --node-cores 2 --node-env TURNTABLE_MEMORY=1GiB "
              f"--warmup {WARMUP}s --duration 55s --give-up 30s {'' if CONTROL else f'--burst {BURST}s'}", generator_cores=6)
    during = sum(second["acknowledged"] for second in run.seconds[WARMUP:WARMUP + BURST]) // BURST
    return run.judge(ended=WARMUP + BURST, more=f"; the burst got {during} a second; {run.summary.get('status_429', 0):.0f} attempts got 429")


harness.main(case)
