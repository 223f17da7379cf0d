# fails: s after their key was deleted, with --erase-within
# takes: 135
"""T23 and Y11. Erasure takes the values of removed rows out of the store by --erase-within, and "replaced rows are erased like deleted ones"
(docs/tables.md). A dropped table is not settled, and a replaced row's time starts only with its settling. A key is written twice and deleted, and its table
is dropped and later brought back. After the deadline, a node still serves the key's first row. The control is a plain table with the same history.

Each table's periods end at other times, so there are several."""
import time

from _keyed_common import create_keyed, delete
from harness import Cluster, expect, main

DEADLINE, UNDROP = 125, 85
KEYED = [f"t{n}" for n in range(12)]


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within=f"{DEADLINE}s")
    c.create("control", id="long", at="long", address="string")
    for table in KEYED:
        create_keyed(c, table, "address")
    versions = {}
    for table in ["control", *KEYED]:
        versions[table] = c.append(table, [{"id": 1, "at": 1, "address": "1 Old Road"}]).ok().json()["version"]
        c.append(table, [{"id": 1, "at": 2, "address": "2 New Road"}]).ok()
        delete(c, table, "id.eq.1")
        c.call("DELETE", f"/v1/tables/{table}").ok()
    deleted = time.monotonic()
    time.sleep(UNDROP)
    for table in versions:
        c.call("POST", f"/v1/tables/{table}/undrop", {}).ok()
    time.sleep(deleted + DEADLINE + 1 - time.monotonic())

    kept = [table for table, version in versions.items() if "Old Road" in c.call("GET", f"/v1/tables/{table}/rows?version={version}&partial=true").text]
    assert "control" not in kept
    expect(not kept, f"{DEADLINE + 1} s after their key was deleted, with --erase-within {DEADLINE}s, {len(kept)} of {len(KEYED)} tables still serve its first row")


main(case)
