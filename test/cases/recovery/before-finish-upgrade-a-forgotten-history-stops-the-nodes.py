# takes: 31
"""Promise 5: no operator. This is forgotten-history-stops-the-nodes on a cluster that runs only this build, but has not had its `finish-upgrade`. The nodes accept
a catalog that has forgotten two unacknowledged writes. Their stamps arrive late, and after a plain restart the nodes refuse that catalog for good.
CONTROL=1 finishes the upgrade first. The earlier release comes from _known_builds."""
import time

from _unfinished_upgrade import Forgotten
from harness import expect, main


def case():
    history = Forgotten()
    c = history.cluster
    c.kill("node-1")
    history.check("after the nodes have accepted the snapshot")
    history.deliver_stamps()
    c.kill("catalog-1")
    c.start("catalog-1")
    time.sleep(5)
    serving = c.await_ready("node-2", "node-3", seconds=15)
    print("node-2 says:", c.call("GET", "/readyz", node=1).text.strip())
    c.kill(*c.nodes)
    restarted = history.start(*c.nodes)
    expect(serving and restarted, f"the catalog that the nodes had accepted has restarted with its disk. They {'serve' if serving else 'refuse'} it, "
           f"and after a restart of their own they {'serve it' if restarted else 'exit'}")
    history.write(10)
    history.check("after the restarts")


main(case)
