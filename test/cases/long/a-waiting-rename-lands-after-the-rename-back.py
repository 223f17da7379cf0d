# needs: python
"""docs/reference/clients.md: once a request with Turntable-Revision has been answered, an earlier one about the same table gets 409, even if the later one
"found no table". Two nodes lose their link for a moment, so a rename waits in one and ends in ChangeUnknown. Its sender settles it with the rename back,
is told that there is no such table, and sees the old name. Then the rename lands. The control settles it by a rename of the old name to itself."""
import contextlib
import time

import turntable
from harness import Cluster, expect, main


def case():
    c = Cluster()
    db, hasty = turntable.Client(c.url(2), c.token), turntable.Client(c.url(0), c.token, try_timeout=0.5, retry_for=0.4)

    def names():
        return {t["name"] for t in c.call("GET", "/v1/tables", node=2).ok().json()["tables"]}

    def lands_late(old, new, settle):
        assert c.await_ready()
        db.create_table(old, {"id": "long"})
        for _ in range(20):
            c.append(old, [{"id": 1}], node=1).ok()
        c.cut(c.nodes[:1], c.nodes[1:2])
        with contextlib.suppress(turntable.ChangeUnknown):
            hasty.rename_table(old, new)
            raise AssertionError("it was not held up")
        try:
            db.rename_table(settle, old)
        except turntable.Refused as refusal:
            print(refusal)
        seen = names()
        c.heal()
        time.sleep(6)
        return seen != names()

    assert not lands_late("control", "control2", "control")
    expect(not lands_late("scans", "other", "other"), "scans was renamed after the rename back had been told that there is no such table")


main(case)
