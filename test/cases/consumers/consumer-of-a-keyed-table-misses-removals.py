# fails: new changes, and no error\. It has
# needs: kafka
# takes: 40
"""C5 and C1. "A keyed table gives every change until it is erased" (docs/reference/kafka.md). Once a file has a live copy, which takes 8,192 dead rows
and some minutes, consumers are served from that copy. They silently skip every removal and every replaced row in it, days before those are erased.
So a consumer that has been away for a while never hears that keys were removed, and keeps them for good.

The control removes too few keys for a live copy."""
import time

from _keyed_common import create_keyed
from _keyed_consumer import consume
from harness import Cluster, expect, main

KEYS = 20_000


def case():
    c = Cluster("--nodes 1", epoch_length="1s")
    removed, copies = {"control": 2_000, "t": 10_000}, {"control": set(), "t": set()}
    for table in removed:
        create_keyed(c, table)
        c.append(table, [{"id": key, "at": 1} for key in range(KEYS)]).ok()
        assert consume(c, table, copies[table]) == KEYS
    for table, count in removed.items():
        c.append(table, [{"id": key, "at": 2, "_turntable_deleted": True} for key in range(count)] + [{"id": KEYS, "at": 2}]).ok()
    time.sleep(20)  # for the settling, a checkpoint, and the live copy

    got = {table: consume(c, table, copies[table]) for table in removed}
    shown = {table: {row["id"] for row in c.rows(table)} for table in removed}
    assert copies["control"] == shown["control"]
    assert len(c.rows("t", "?after=0")) == KEYS + removed["t"] + 1, "some changes are erased"
    expect(copies["t"] == shown["t"], f"the consumer got {got['t']} of {removed['t'] + 1} new changes, and no error. "
                                      f"It has {len(copies['t'])} keys, and the table {len(shown['t'])}")


main(case)
