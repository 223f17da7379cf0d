# seconds: 900
# takes: 60
"""Retention never takes a row that is younger than `keep` (docs/tables.md). The clock of a whole machine jumps ahead by ten minutes, which is too little to hold expiry.
A table keeps five minutes, and its rows are seconds old. They must stay, while a row that is really too old still expires. The short epoch only saves time."""
import harness
from _removal_common import ago, ids_of, retain
from _wrong_clock import build_with_wrong_clock
from harness import Cluster, expect, main, wait_until


def case():
    ahead, young = build_with_wrong_clock(always_ahead=600), list(range(100))
    c = Cluster("--nodes 1", epoch_length="250ms")

    def ids():
        return ids_of(c.call("GET", "/v1/tables/scans/rows"))

    def expire_an_old_row():
        c.append("scans", [{"id": -1, "at": ago(3600)}]).ok()
        expect(wait_until(lambda: -1 not in (ids() or []), 90), "a row of an hour does not expire")

    c.create("scans", id="long", at="timestamptz")
    retain(c, "scans", "at", "5m")
    c.append("scans", [{"id": i, "at": ago(0)} for i in young]).ok()
    expire_an_old_row()
    c.down()
    harness.BINARY = ahead
    c.up()
    for _ in range(2):
        expire_an_old_row()
        expect(ids() == young, f"of 100 rows that are under five minutes old, {len(ids() or [])} are left")


main(case)
