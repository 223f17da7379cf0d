"""Promise 1. The nodes that knew of some writes crash, and the catalog forgets those. A node that has slept through all that
wakes. It must not answer a read without them."""
from _unstamped import Unstamped
from harness import main


def case() -> None:
    writes = Unstamped(asleep="node-3")
    c = writes.cluster
    c.kill("node-1", "node-2")
    writes.go_back()
    c.resume("node-3")
    writes.check("on the node that woke", node=2)
    c.start("node-1", "node-2")
    writes.carry_on()


main(case)
