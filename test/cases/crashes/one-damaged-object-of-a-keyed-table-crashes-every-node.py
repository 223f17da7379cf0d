"""docs/recovery.md: "A damaged object fails the reads that need it ... Other tables go on." docs/reference/tables.md, of the digests
of a keyed table's removed keys: "If the store loses those digests, reads may fail until a restore has given them up."

One bit flips in that object, and the nodes are restarted. The table's owner panics, the next owner too, and so on until no node is left.
CONTROL=1 leaves the object sound."""
import os
import re

from _durability_parts import SHORT, rot, start, stop
from _operator_parts import remove_half
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster(epoch_length=SHORT)
    digests = remove_half(c, "parcels")
    c.create("other")
    stop(c)
    if not os.environ.get("CONTROL"):
        rot(c, digests)
    start(c, ready=False)
    wait_until(lambda: not any(map(c.is_running, c.nodes)), 25)
    dead = {name: re.findall("^panic: .*", c.log(name), re.MULTILINE) for name in c.nodes if not c.is_running(name)}
    expect(not dead, f"{len(dead)} of 3 nodes have ended: {dead}")
    expect(c.append("other", [{"id": 1}]).status == 200, "another table takes no writes")


main(case)
