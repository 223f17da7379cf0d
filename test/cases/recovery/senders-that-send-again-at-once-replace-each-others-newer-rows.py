# needs: python
"""Promises 1 and 2. After a promotion, four senders send their writes to a keyed table without newest_by again, at the same time. No new write is made.
Each key must end with its newest row. With CONTROL=1 they send one after the other."""
import concurrent.futures
import contextlib
import os

import turntable
from _copies import keyed
from _durability_parts import add_part
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

SENDERS, KEYS = 4, 60


def case() -> None:
    c = Cluster("--nodes 2")
    copy = add_part(c, "copy", "store", 9100)
    keyed(c, "t", "state:string")
    mirror_once(c, copy)
    writers = [turntable.Client(c.url(n), c.token).writer(keep=300) for n in range(SENDERS)]
    for key in range(KEYS):
        for turn in range(SENDERS):
            writers[(key + turn) % SENDERS].append("t", {"id": key, "state": "newest" if turn == SENDERS - 1 else "older"}).result()
    lose_the_region(c)
    since = fail_over(c, copy)["resend_from"]

    def resend(writer: turntable.Writer) -> None:
        with contextlib.suppress(turntable.Refused):
            writer.resend(since)

    with concurrent.futures.ThreadPoolExecutor(1 if os.environ.get("CONTROL") else SENDERS) as pool:
        list(pool.map(resend, writers))
    states = [row["state"] for row in c.rows("t")]
    expect(len(states) == KEYS, f"the table has {len(states)} of {KEYS} keys")
    expect("older" not in states, f"an older row has replaced the newest for {states.count('older')} of {KEYS} keys")


main(case)
