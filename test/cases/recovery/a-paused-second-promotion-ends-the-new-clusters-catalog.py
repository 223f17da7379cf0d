# takes: 40
"""docs/reference/mirror.md: a promotion "can be run again until a node has started". docs/guarantees.md: an acknowledged write survives.

A promotion has ended, and a second is begun into another empty catalog. That one is held up after its look for nodes, while nodes start on the first
catalog, take writes and stop. It must not then take the cluster back to the cut. It is held up at the start of its restore, and in a second play at its first change, while the table gets a checkpoint."""
import signal
import subprocess
import threading
import types
from typing import Any

from _durability_parts import (
    Proxy,
    add_copy,
    add_part,
    await_checkpoint,
    ids,
    start,
    stop,
    write,
)
from _regions import lose_the_region, mirror_once, move_nodes, promote, verify
from harness import BINARY, Cluster, expect, main

MOMENTS = {
    "the start of its restore": lambda request: request.command == "PUT" and "/formats/" in request.path,
    "its first change": lambda request: request.command != "GET",
}


def play(c: Cluster, n: int, moment: str) -> None:
    store, catalog = add_copy(c, f"store-{n}", 9200 + 30 * n, of="copy"), f"first-{n}"
    promote(c, store, name=catalog, port=9210 + 30 * n)
    held, release = threading.Event(), threading.Event()

    def hold(request: Any) -> None:
        if MOMENTS[moment](request):
            held.set()
            release.wait()

    way = Proxy(types.SimpleNamespace(parts={"store": c.parts[f"store-{n}"]}, info=c.info, nodes=[]), before=hold).url
    second = subprocess.Popen([BINARY, "restore", "--promote", "--catalog", add_part(c, f"second-{n}", "catalog", 9220 + 30 * n), "--store", way],
                              env={"TURNTABLE_SECRET": c.info["secret"]}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert held.wait(60)
    second.send_signal(signal.SIGSTOP)
    move_nodes(c, store, "1s" if n else "30s", catalog)
    write(c, "scans", 2)
    if n:
        await_checkpoint(c, "scans", 60)
    write(c, "scans", 3)
    stop(c)
    release.set()
    second.send_signal(signal.SIGCONT)
    said = second.communicate(timeout=90)[0]
    expect(second.returncode == 1 and "promoted already" in said, f"after a pause at {moment} the second promotion exits with {second.returncode}: {said}")
    start(c, ready=False)
    expect(c.await_ready() and ids(c, "scans") == [1, 2, 3], f"after a pause at {moment} the new cluster lacks writes, or does not start: {c.log(c.nodes[0])[-400:]}")
    verify(c, store, catalog)
    stop(c)


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    c.create("scans")
    write(c, "scans", 1)
    mirror_once(c, copy)
    lose_the_region(c)
    for n, moment in enumerate(MOMENTS):
        play(c, n, moment)


main(case)
