# takes: 250
# seconds: 420
"""B1, O12, O13, O15, O17: `restore` "gives way to a node that starts or wakes meanwhile", and with sound stores brings back every acknowledged change.

A restore into an empty catalog is paused just before it fills that. The old catalog is brought back, and nodes run on it for four minutes.
The restore wakes, finds no sign of them, and exits with 0. Nodes refuse its catalog and say to run `turntable restore`. That exits with 0 and no warning,
and has lost the last writes, a delete and a revocation. With CONTROL=1 the pause lasts 10 s, and the first restore gives way.
Short epochs only bring garbage collection sooner."""
import os
import signal
import subprocess
import threading
import time

from _durability_parts import Proxy, add_part, ids, set_flag, start, stop, tool, write
from harness import BINARY, Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="1s")
    for table in ("busy", "scans"):
        c.create(table)
        write(c, table, 0)
    token = c.new_token("depot", "read")
    c.kill(*c.nodes)
    spare, paused = add_part(c, "spare", "catalog", 9110), threading.Event()

    def pause(request) -> None:
        if request.command == "PUT" and request.path.endswith(".begun") and not paused.is_set():
            first.send_signal(signal.SIGSTOP)
            paused.set()

    proxy = Proxy(c, after=pause)  # It only tells the moment, and only that command goes through it.
    set_flag(c, "--store", c.parts["store"]["url"])
    first = subprocess.Popen([BINARY, "restore", "--failed-at", "20s", "--catalog", spare, "--store", proxy.url], env={"TURNTABLE_SECRET": c.info["secret"]})
    assert paused.wait(40)
    start(c)
    n, until = 0, time.monotonic() + (10 if os.environ.get("CONTROL") else 230)
    while time.monotonic() < until:
        write(c, "busy", n := n + 1)
        time.sleep(0.3)
    c.call("DELETE", "/v1/tokens/depot").ok()
    write(c, "scans", 1, 2)
    c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.0").ok()
    first.send_signal(signal.SIGCONT)
    status = first.wait(60)
    stop(c)

    said = ""
    if status == 0:
        set_flag(c, "--catalog", spare)
    start(c, ready=False)
    if not c.await_ready(seconds=8):
        assert "run `turntable restore`" in c.log("node-1")
        c.kill(*c.nodes)
        done = tool(c, "restore", "--overwrite", "--failed-at", "10s", catalog=spare if status == 0 else None)
        expect(done.returncode == 0, f"the stores are sound, and the restore fails: {done.said[:300]}")
        said = done.said
        start(c)
    lacks, scans, revoked = sorted(set(range(n + 1)) - set(ids(c, "busy"))), ids(c, "scans"), c.call("GET", "/v1/tables", token=token).status
    expect(not lacks and scans == [1, 2] and revoked == 401,
           f"the restores have exited with 0 and {said.count('WARNING')} warnings. scans had the ids [1, 2] and has {scans}, busy lacks {lacks}, and the revoked token gets {revoked}")


main(case)
