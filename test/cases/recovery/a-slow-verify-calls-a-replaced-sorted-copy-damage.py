"""docs/recovery.md: `verify` "is safe beside writers. It names each version or object that is wrong, and then exits with 1."
A check outlasts garbage collection's grace, here by a pause while it reads a file. Erasure replaces that file meanwhile, which `verify` excuses.
But it names the file's sorted copy as damage. With CONTROL=1 the table has no sort order. Short epochs only save time."""
import os
import signal
import subprocess
import threading

from _durability_parts import Proxy, await_checkpoint, keys, must, tool
from harness import BINARY, Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="200ms", file_bytes=1 << 16, erase_within="24s")
    c.create("scans")
    c.append("scans", [{"id": i, "val": os.urandom(20).hex()} for i in range(500)]).ok()
    await_checkpoint(c, "scans")
    if not os.environ.get("CONTROL"):
        c.call("PATCH", "/v1/tables/scans", {"sort_by": ["val"]}).ok()
        assert wait_until(lambda: c.call("GET", "/v1/tables/scans").json().get("unsorted_rows") == 0, 30)
    files, paused = set(keys(c, "tables/1/data/")), threading.Event()

    def pause(request):
        if ("/data/" if os.environ.get("CONTROL") else ".sorted.") in request.path and not paused.is_set():
            check.send_signal(signal.SIGSTOP)
            paused.set()
    check = subprocess.Popen([BINARY, "verify", "--catalog", c.info["catalog"]["endpoints"][0], "--store", Proxy(c, pause).url],
                             env={"TURNTABLE_SECRET": c.info["secret"]}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert paused.wait(20)
    c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.1").ok()
    assert wait_until(lambda: not files & set(keys(c, "tables/1/data/")), 60, 1)
    check.send_signal(signal.SIGCONT)
    said = check.communicate(timeout=60)[0]
    must(tool(c, "verify"))
    expect("DAMAGED" not in said, f"a slow verify calls a sound table damaged: {said}")
    assert check.returncode == 0, said


main(case)
