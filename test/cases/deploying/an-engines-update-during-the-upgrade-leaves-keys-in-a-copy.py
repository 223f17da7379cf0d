# fails: the changes came with 200
# needs: readers
"""guarantees.md: no key leaves a keyed table without a change that says so, and a copy is right or its reader gets an error.

Before finish-upgrade no removal has tombstones, so followers and reads with `after` get 410 across a delete or an expiry. But an engine's commit that also adds a row
passes for one that has them. Here a transaction deletes one key and inserts another. With CONTROL=1 the upgrade is finished first."""
from _engines_common import duckdb
from _unfinished_upgrade import upgraded
from harness import expect, main, wait_until


def case():
    c = upgraded("--nodes 1")
    c.cli("create", "parcels", "id:long:required", "state:string", "--key", "id").check_returncode()
    first = c.append("parcels", [{"id": n, "state": "found"} for n in (1, 2, 3)]).ok().json()["version"]
    copy = {row["id"] for row in c.rows("parcels")}
    duckdb(c).execute("BEGIN; DELETE FROM tt.default.parcels WHERE id = 1; INSERT INTO tt.default.parcels VALUES (4, 'found'); COMMIT")
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 15)
    reply = c.call("GET", f"/v1/tables/parcels/rows?after={first}")
    if reply.status != 410:
        for change in reply.ok().lines():
            (copy.discard if change.get("_turntable_deleted") else copy.add)(change["id"])
        table = {row["id"] for row in c.rows("parcels")}
        expect(copy == table, f"the changes came with 200, and leave a copy with the keys {sorted(copy)}. The table has {sorted(table)}")


main(case)
