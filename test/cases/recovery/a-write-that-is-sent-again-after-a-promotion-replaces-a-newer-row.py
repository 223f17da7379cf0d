# needs: python
"""Promises 1 and 2. Two senders' writes to a keyed table without newest_by are lost with the region. They send them again in the other order,
and a new write and a new delete come first. No key may end with an older row than its newest, and each write that replaces nothing must land."""
import contextlib

import turntable
from _copies import keyed
from _durability_parts import LONG, SHORT, add_part, await_checkpoint, start, stop
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

# Each key, with the senders that write to it in turn.
KEYS = {1: "ab", 2: "ba", 3: "aa", 4: "aba", 5: "a", 6: "b", 7: "a"}


def case() -> None:
    c = Cluster("--nodes 2")
    copy, db = add_part(c, "copy", "store", 9100), turntable.Client([c.url(0), c.url(1)], c.token)
    keyed(c, "t", "state:string")
    db.append("t", [{"id": key, "state": "copied"} for key in KEYS])
    mirror_once(c, copy)
    writers = {name: db.writer(keep=300) for name in "ab"}
    for key, senders in KEYS.items():
        for turn, name in enumerate(senders):
            writers[name].append("t", {"id": key, "state": f"{name}{turn}"}).result()
    want = {row["id"]: row["state"] for row in c.rows("t")}
    lose_the_region(c)

    since = fail_over(c, copy)["resend_from"]
    db.append("t", [{"id": 5, "state": "new"}])
    db.delete("t", ["id.eq.7"])
    want[5] = "new"
    del want[7]
    with contextlib.suppress(turntable.Refused):
        writers["b"].resend(since)
    for epoch_length in SHORT, LONG:  # The order of what has landed must outlast the nodes, and a checkpoint.
        stop(c)
        start(c, epoch_length)
        await_checkpoint(c, "t")
    for name in "aba":
        with contextlib.suppress(turntable.Refused):
            writers[name].resend(since)
    got = {row["id"]: row["state"] for row in c.rows("t")}
    expect(got == want, f"the table has {got}, and not {want}")


main(case)
