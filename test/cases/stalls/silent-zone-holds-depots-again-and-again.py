# needs: python
# takes: 45
"""Promise 4, under load. Three of nine nodes freeze while 130 depots with default clients write once a second. The clients forgot a
silent node after 10 s, so about half of all writes waited 10 s for as long as the outage lasted. A depot may meet the silence once."""
from _depots import FROZEN_AT, depots_meet
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 9")
    writes = depots_meet(c, c.nodes[:3])
    told = []
    for name, own in writes.items():
        longest, later = max(wait for _, _, wait in own), [wait for _, due, wait in own if due > FROZEN_AT + 15]
        slow = sum(wait > 1 for wait in later)
        told.append(f"{name}: the longest wait was {longest:.1f} s, and {slow} of the last {len(later)} were over 1 s")
        expect(longest < 10 and slow < len(later) / 10, told[-1])
    return "; ".join(told)


main(case)
