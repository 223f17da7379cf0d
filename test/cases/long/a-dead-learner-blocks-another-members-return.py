# fails: after 50 s the other member still says
# takes: 80
"""docs/recovery.md: a member whose disk is empty "catches up from the others... That takes a few seconds, and needs nothing from you".

Of five members, one comes back with an empty disk, and its machine dies as it begins to copy. Another then comes back with an empty disk.
Three sound members run all along."""
import time

from _durability_parts import empty, write
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1 --catalog-members 5")
    c.create("scans")
    write(c, "scans", *range(100))
    *_, second, first = c.names("catalog")
    time.sleep(6)
    empty(c, first)
    assert wait_until(lambda: "copying from the others" in c.log(first), 60, 0.001)
    c.kill(first)
    time.sleep(6)
    empty(c, second)
    serves = wait_until(lambda: c.log(second).count("is serving") > 1, 50)
    expect(serves, f"after 50 s the other member still says: {c.log(second).splitlines()[-1][-120:]}")


main(case)
