"""Promise 1. All nodes crash, and the catalog comes back from a snapshot that nothing in the store shows to be old.
The nodes must start by themselves, and no read may lack a write that was acknowledged."""
from _unstamped import Unstamped
from harness import main


def case() -> None:
    writes = Unstamped()
    c = writes.cluster
    c.kill(*c.nodes)
    writes.go_back()
    c.start(*c.nodes)
    writes.check("after the start")
    writes.carry_on()


main(case)
