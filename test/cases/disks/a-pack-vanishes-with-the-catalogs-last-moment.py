# fails: these writes were told one version and are in others: \{\('a', \d?16\): \(\d+, None\)\}$
"""Promise 1. All nodes crash, the catalog goes back by a moment, and the store loses every copy of that moment's last write.
Both then look just as if that write had never been sent. journal/r5-replay-and-damage.md says why nothing can be done."""
import time

from _durability_parts import keys, lose, start
from _unstamped import Unstamped
from harness import main


def case() -> None:
    writes = Unstamped(last="a")
    c = writes.cluster
    c.kill(*c.nodes)
    time.sleep(0.5)  # for any copy that the proxy is still passing on
    for key in set(keys(c, "packs/")) - set(writes.packs_before_last):
        lose(c, key)
    writes.go_back()
    start(c)
    writes.check("after the start")


main(case)
