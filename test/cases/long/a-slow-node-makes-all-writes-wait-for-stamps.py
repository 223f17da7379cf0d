"""A node that has been starved for a moment uploads packs of its own for 10 s, and all nodes' writes then wait for stamps.

A slow node should cost only its own clients. Here seven busy processes share its core for 5 s in every 12. It needs 16 cores."""
# takes: 60
import statistics

import harness
from _collapse_load import HOT_TABLE, STARVED_FROM, Run, starve


def case():
    run = Run(HOT_TABLE + "--depot-tokens=false --traffic= --rate 12000 --nodes 6 --node-cores 1 --node-env TURNTABLE_MEMORY=1GiB "
              "--warmup 10s --duration 32s --give-up 20s", generator_cores=6, inject=starve(spells=2, starved=5, spared=7))
    stamp = next(stage for stage in run.report["stages"] if stage["stage"] == "stamp")["mean_ms"]
    medians = [run.wait(second) for second in range(STARVED_FROM, len(run.seconds))]
    worst = max(statistics.median(medians[i:i + 5]) for i in range(len(medians) - 4))
    figures = run.judge(more=f"; the median was {run.usual():.0f} ms before and {worst:.0f} in the worst 5 s; the mean wait for a stamp was {stamp:.1f} ms")
    harness.expect(stamp < 10, figures)
    return figures


harness.main(case)
