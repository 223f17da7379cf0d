# fails: an attempt that the client had given up undid a later, acknowledged request for
# needs: python
"""docs/writing.md: the clients always say what a request was meant for, so that one which arrives late cannot undo a later one. python/turntable/errors.py: "Only after
OutcomeUnknown and PartlyWritten may rows have been added or removed". The link to the node holds an alteration back, and the client gives up with Unavailable.
The user then asks for the table to be as it was, and that is acknowledged. But it makes no version, so the generation stays, and the late attempt lands.

The control does the same with a retention rule, for which such a request makes a version."""
import turntable
from _clients_proxy import DelayingProxy
from harness import Cluster, expect, main

COLUMNS = {"id": "long", "at": "timestamptz", "extra": "json"}


def case():
    c = Cluster("--nodes 1")
    link = DelayingProxy(c.url())
    db = turntable.Client(link.url, c.token, try_timeout=1, retry_for=1)

    def is_undone(table, given_up, acknowledged):
        db.create_table(table, COLUMNS)
        acknowledged(table)
        link.to_hold = 100
        try:
            given_up(table)
        except (turntable.Unavailable, turntable.OutcomeUnknown) as error:
            print(table, repr(error)[:40])
        link.to_hold = 0
        acknowledged(table)
        db.append(table, [{"id": 1, "extra": 7}])
        look = lambda: (c.call("GET", f"/v1/tables/{table}").text, db.topics())
        before, late, after = look(), link.deliver(), look()
        assert late
        return before != after

    assert not is_undone("retention", lambda t: db.set_retention(t, "at", "1h"), lambda t: db.set_retention(t, None))
    pairs = {
        "publishing": (lambda t: db.set_publishing(t, None), lambda t: db.set_publishing(t, "1m")),
        "unit": (lambda t: db.set_unit(t, "at", "ms"), lambda t: db.set_unit(t, "at", "s")),
        "rescue": (lambda t: db.set_rescue(t, None), lambda t: db.set_rescue(t, "extra")),
        "sort_order": (lambda t: db.set_sort_order(t), lambda t: db.set_sort_order(t, "id")),
        "topic": (lambda t: db.set_topic("a-topic", t, evolve=True), lambda t: db.set_topic("a-topic", t)),
        "dropped_column": (lambda t: db.drop_column(t, "extra"), lambda t: db.add_column(t, "extra", "json")),
        "dropped_table": (db.drop_table, lambda t: db.create_table(t, COLUMNS)),
    }
    undone = [table for table, pair in pairs.items() if is_undone(table, *pair)]
    expect(not undone, f"an attempt that the client had given up undid a later, acknowledged request for: {undone}")


main(case)
