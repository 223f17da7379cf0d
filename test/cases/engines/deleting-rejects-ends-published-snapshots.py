# takes: 100
# needs: readers
"""docs/engines.md: each published snapshot "stays readable for `keep`, unless erasure needs its rows sooner".
No row or column is ever removed from the table. Only a reject is deleted, which no snapshot has. Once that is erased, the published
snapshots from before it have lost their files, long before `keep` is over."""
# ruff: noqa: B023 - a function made in a loop is used in that round
from _engines_common import *
from harness import *


def case():
    cluster = Cluster(epoch_length="250ms", erase_within="50s")
    catalog, firsts = pyiceberg(cluster, "iceberg/published"), {}

    def published(table, rows):
        found = []
        attempt(lambda: found.append(catalog.load_table(f"default.{table}").current_snapshot()))
        return found and found[0] and int(found[0].summary["total-records"]) == rows and found[0].snapshot_id

    def read_first(table):
        return catalog.load_table(f"default.{table}").scan(snapshot_id=firsts[table]).to_arrow()["id"].to_pylist()

    for table in ("control", "scans"):
        cluster.create(table)
        cluster.call("PATCH", f"/v1/tables/{table}", {"publish": {"every": "1s", "keep": "30d"}}).ok()
        assert cluster.call("POST", f"/v1/tables/{table}/rows?bad_rows=divert", [{"id": 1}, {"id": "no number"}]).ok().json()["rejected"] == 1
        firsts[table] = wait_until(lambda: published(table, 1), 20)
        assert read_first(table) == [1]
    cluster.call("DELETE", "/v1/tables/scans/rejects?where=_turntable_version.ge.1").ok()

    error, end = None, time.monotonic() + 90
    while not error and time.monotonic() < end:
        for table in firsts:
            cluster.append(table, [{"id": 2}]).ok()
        time.sleep(3)
        error = attempt(lambda: read_first("scans"))
        assert read_first("control") == [1]
    expect(not error, f"keep is 30 days and no row was removed, but after a reject was deleted the first snapshot can't be read: {error}")


main(case)
