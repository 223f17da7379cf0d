# needs: python
"""docs/reference/clients.md: settle a ChangeUnknown with a call "that asks for what you want instead". Once that is answered, an earlier request "gets 409 overtaken,
even if the later one was refused or changed nothing". But an added column is checked only before its node writes to the store.
If the store stalls for a second, it lands after the drop that has said that there is no such column.

The control is held up before it reaches its node."""
import contextlib
import threading
import time

import turntable
from _clients_proxy import DelayingProxy
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    db, proxy = turntable.Client(c.url(), c.token), DelayingProxy(c.url())

    def lands_late(table, hold, release):
        c.create(table)
        hold()
        with contextlib.suppress(turntable.ChangeUnknown):
            turntable.Client(proxy.url, c.token, retry_for=0.5, try_timeout=0.5).add_column(table, "typo", "long")
            raise AssertionError("it was not held up")
        try:
            db.drop_column(table, "typo")
        except turntable.Refused as refusal:
            assert refusal.code == "column_not_found", refusal
        release()
        time.sleep(3)
        return any(column["name"] == "typo" for column in db.describe(table)["columns"])

    def stall():
        c.pause(*c.names("store"))
        threading.Timer(1.5, c.resume, c.names("store")).start()

    assert not lands_late("control", lambda: setattr(proxy, "to_hold", 100), proxy.deliver)
    expect(not lands_late("scans", stall, lambda: None), "a change landed after a later request had settled it: the column is there")


main(case)
