# needs: python
"""Promises 1 and 2. A keyed table without newest_by is lost with the region, and made again. Two senders send their writes again, one after the other.
No key may end with an older row than its newest. With CONTROL=1 the copy has the table."""
import contextlib
import os

import turntable
from _copies import keyed
from _durability_parts import add_part
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

# Each key, with the senders that write to it in turn.
KEYS = {1: "ab", 2: "ba", 3: "aa", 4: "aba", 5: "a", 6: "b"}


def case() -> None:
    c = Cluster("--nodes 2")
    copy, db = add_part(c, "copy", "store", 9100), turntable.Client([c.url(0), c.url(1)], c.token)
    c.create("other")
    mirror_once(c, copy)
    keyed(c, "t", "state:string")
    if os.environ.get("CONTROL"):
        mirror_once(c, copy)
    writers = {name: db.writer(keep=300) for name in "ab"}
    for key, senders in KEYS.items():
        for turn, name in enumerate(senders):
            writers[name].append("t", {"id": key, "state": f"{name}{turn}"}).result()
    want = {row["id"]: row["state"] for row in c.rows("t")}
    lose_the_region(c)

    since = fail_over(c, copy)["resend_from"]
    if not os.environ.get("CONTROL"):
        keyed(c, "t", "state:string")
    db.append("t", [{"id": 5, "state": "new"}])
    want[5] = "new"
    for name in "ba":
        with contextlib.suppress(turntable.Refused):
            writers[name].resend(since)
    got = {row["id"]: row["state"] for row in c.rows("t")}
    expect(got == want, f"the table has {got}, and not {want}")


main(case)
