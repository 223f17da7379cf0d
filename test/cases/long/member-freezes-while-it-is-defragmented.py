# seconds: 500
"""P83: a full catalog recovers by itself, and one of three members may be lost. One member freezes while a node defragments it.
That node waits five minutes for the answer, and says "the catalog is full" long after the others have cleared the alarm."""
from _full_catalog import *


def case():
    c = Full()
    c.ballast("empty")
    c.await_defragmenting(c.members[2])
    c.pause(c.members[2])
    return c.expect_recovery(80, "one member of three froze")


main(case)
