# takes: 50
"""docs/reference/restore.md: "A main store whose evidence ends over ten seconds before `--failed-at` counts as a loss", and
"A restore that is cut short has given up nothing, and can be run again."

A snapshot of the store is 15 s older than the failure. A restore on it with --accept-loss is interrupted in its last seconds. The next one, into an empty
catalog, has the right --failed-at and no --accept-loss, and must name the loss. The control is the same command before the interrupted restore."""
import datetime
import signal
import subprocess
import time

import _durability_parts as parts
from harness import BINARY, Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    parts.write(c, "scans", 0)
    parts.stop(c)
    snapshot = parts.add_copy(c, "snapshot", 9100)
    parts.start(c)
    for n in range(1, 16):
        time.sleep(1)
        parts.write(c, "scans", n)
    failed_at = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="seconds")
    c.kill(*c.nodes, "store")
    parts.lose_catalog(c)
    control = parts.tool(c, "restore", "--failed-at", failed_at, store=snapshot)
    assert control.returncode == 1 and "before --failed-at" in control.said

    markers = parts.keys(c, "rollback-markers/", "snapshot")
    first = subprocess.Popen([BINARY, "restore", "--failed-at", failed_at, "--accept-loss", "--catalog", ",".join(c.info["catalog"]["endpoints"]), "--store", snapshot],
                             env={"TURNTABLE_SECRET": c.info["secret"]}, cwd=c.directory)
    assert wait_until(lambda: parts.keys(c, "rollback-markers/", "snapshot") != markers, 60, 0.02)
    first.send_signal(signal.SIGINT)
    assert first.wait(60) != 0

    parts.lose_catalog(c)
    if parts.tool(c, "restore", "--failed-at", failed_at, store=snapshot).returncode == 0:
        print(parts.keys(c, "restores/", "snapshot"))
        parts.set_flag(c, "--store", snapshot)
        parts.start(c)
        left = parts.ids(c, "scans")
        expect(len(left) == 16, f"the marker of an interrupted restore makes an old store look new: the next named no loss, and {len(left)} of 16 acknowledged rows are left")


main(case)
