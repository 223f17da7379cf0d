# seconds: 900
# takes: 90
"""Retention never takes a row that is younger than `keep` (docs/tables.md). But nodes on one machine, or on one time server, are one clock.
The machine comes back a day ahead. No row may expire until a person sets the rule again, and a person who is wrong too must get the rows back
from their own version, as after a delete. The short epoch only saves time."""
import harness
from _removal_common import ago, describe, ids_of, retain
from _wrong_clock import build_with_wrong_clock
from harness import BINARY, Cluster, expect, main, wait_until

TABLES = ["scans", "by_command", "by_request"]


def restart(cluster, binary):
    cluster.down()
    harness.BINARY = binary
    cluster.up()


def case():
    ahead, young = build_with_wrong_clock(always_ahead=86400), list(range(100))
    c = Cluster(epoch_length="250ms")

    def ids(table, query=""):
        return ids_of(c.call("GET", f"/v1/tables/{table}/rows{query}"))

    def an_old_row_expires(table, left):
        c.append(table, [{"id": -1, "at": ago(13 * 3600)}]).ok()
        return wait_until(lambda: ids(table) == left, 90)

    own = {}
    for table in TABLES:
        c.create(table, id="long", at="timestamptz")
        retain(c, table, "at", "12h")
        expect(an_old_row_expires(table, []), "with a right clock, a row of 13 hours does not expire")
        own[table] = c.append(table, [{"id": i, "at": ago(0)} for i in young]).ok().json()["version"]

    restart(c, ahead)
    expect(not wait_until(lambda: any(ids(table) == [] for table in TABLES), 45, step=1), "rows that are seconds old have expired")
    expect(all(describe(c, table).get("expiry_held") for table in TABLES), "a description does not say that expiry is held")
    expect(c.call("GET", "/v1/status").ok().text.count('"expiry_held":true') == len(TABLES), "the status page does not say that expiry is held")
    assert c.cli("retain", "by_command", "--column", "at", "--keep", "12h", "--yes").returncode == 0
    retain(c, "by_request", "at", "12h")
    expect(wait_until(lambda: ids("by_command") == ids("by_request") == [], 90), "expiry is still held after the rule was set again")

    restart(c, BINARY)
    for table in TABLES:
        expect(ids(table, f"?version={own[table]}") == young, f"rows of {table} that are minutes old are not in their own version")
    expect(an_old_row_expires("scans", young), f"with the clock put right, the table has {len(ids('scans') or [])} rows, and not just the 100 young ones")


main(case)
