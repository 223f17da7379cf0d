"""docs/recovery.md: "An ordinary crash never makes a sound catalog look old". Two writes land, and all nodes crash while the stamps are on their way.
The catalog comes back from a snapshot of just before. It lacks nothing that a client was told of, and the nodes accept it and serve reads. The stamps arrive
some seconds late. If the catalog or a node restarts before the next write, the nodes call that same catalog old, and serve nothing until an operator restores."""
import time

from _forgotten import Forgotten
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
