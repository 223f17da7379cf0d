# seconds: 600
"""docs/operating.md: nodes of 08d015a that only seemed stopped do no harm. All three are frozen under load, and one is replaced by this
build, which raises the format. The other two wake, and must exit and say why. Every acknowledged write must be there once."""
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import harness
from _known_builds import THIS, await_checkpoints, build
from harness import Cluster, expect, main, wait_until

WRITERS = 6


def case():
    build("08d015a")
    c, acknowledged, stop = Cluster(epoch_length="3s"), [], threading.Event()
    c.create("t")

    def send(n):
        tries = (c.append("t", [{"id": n}], key=f"k{n}", node=n + i, timeout=2) for i in itertools.count())
        expect(wait_until(lambda: next(tries).status == 200, 60), f"write {n} never lands")
        acknowledged.append(n)

    def load(first):
        for n in itertools.takewhile(lambda _: not stop.wait(0.01), itertools.count(first, WRITERS)):
            send(n)

    with ThreadPoolExecutor(WRITERS) as pool:
        writers = pool.map(load, range(WRITERS))
        try:
            await_checkpoints(c, "t", 1)
            first, *sleepers = c.nodes
            c.pause(*c.nodes)
            c.kill(first)
            for name in c.nodes:
                c.parts[name]["argv"][0] = THIS
            c.start(first)
            expect(c.await_ready(first), f"the new node does not start: {c.log(first)[-500:]}")
            expect("raised the format" in c.log(first), "it does not say that it has raised the format")
            send(-3)
            c.resume(*sleepers)
            expect(wait_until(lambda: not any(map(c.is_running, sleepers)), 30), "an old node keeps running")
            for name in sleepers:
                expect("has been upgraded beyond format 3" in c.log(name), f"{name} does not say why it ended: {c.log(name)[-500:]}")
            c.start(*sleepers)
            expect(c.await_ready(), "the old nodes' successors do not join")
            await_checkpoints(c, "t", 1)
        finally:
            stop.set()
        list(writers)
    for node in c.nodes:
        got = sorted(row["id"] for row in c.rows("t", node=node))
        expect(got == sorted(acknowledged), f"{node} has {len(got)} rows for {len(acknowledged)} acknowledged writes")
    harness.BINARY = THIS
    expect((checked := c.cli("verify")).returncode == 0, checked.stdout)


main(case)
