# needs: python
# fails: keys are missing
"""Promise 1. One writer takes a burst of writes that all share a key, and sends them again after a promotion. No one else writes, so none may be refused.
With CONTROL=1 the burst is small."""
import contextlib
import os

import turntable
from _copies import keyed
from _durability_parts import add_part
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

WRITES = 100 if os.environ.get("CONTROL") else 3000


def case() -> None:
    c = Cluster("--nodes 2 --store-latency 10ms")
    copy = add_part(c, "copy", "store", 9100)
    keyed(c, "t", "n:long")
    mirror_once(c, copy)
    writer = turntable.Client(c.url(), c.token).writer(keep=300)
    for n in range(WRITES):
        writer.append("t", [{"id": -1, "n": n}, {"id": n, "n": n}])
    writer.flush()
    lose_the_region(c)
    since = fail_over(c, copy)["resend_from"]
    with contextlib.suppress(turntable.Refused, turntable.OutcomeUnknown):
        writer.resend(since)
    missing = WRITES + 1 - len(c.rows("t"))
    expect(not missing, f"{missing} of {WRITES + 1} keys are missing")


main(case)
