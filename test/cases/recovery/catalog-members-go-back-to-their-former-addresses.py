# takes: 60
"""docs/operating.md: `up` on the same directory has all its data, even with another --base-port. docs/recovery.md: `restore --dir`, then start the nodes.

A local cluster has three catalog members. `restore --overwrite --dir` runs them on other ports. At the next `up`, members dial those
ports again, though their flags have the right ones, and `up` hangs. It misses the bug now and then.
With MOVE=1 only --base-port changes, and there is no restore. With CONTROL=1 the cluster is only stopped and started."""
import os
import re

import harness
from harness import Bug, Cluster, main, wait_until


def comes_up(c):
    try:
        c.up()
    except FileNotFoundError:
        return False
    return True


def case():
    c = Cluster("--nodes 1 --catalog-members 3")
    c.create("scans")
    harness.wait_until = lambda condition, seconds: wait_until(condition, min(seconds, 60))
    for n in range(1, 5):
        c.down()
        if os.environ.get("MOVE"):
            c.flags += ["--base-port", str(7400 + 1000 * n)]
        elif not os.environ.get("CONTROL"):
            try:
                done = c.cli("restore", "--overwrite", timeout=60)
            except harness.subprocess.TimeoutExpired:
                raise Bug(f"restore {n} hangs") from None
            assert done.returncode == 0, done.stderr
        if not comes_up(c):
            dialled = {address for name in c.names("catalog") for address in re.findall(r"dial tcp ([\d.:]+):", c.log(name)[-1500:])}
            c.down()
            raise Bug(f"start {n} hangs for 60 s, while members dial {sorted(dialled)}. Another start works: {comes_up(c)}")


main(case)
