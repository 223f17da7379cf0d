# takes: 75
# needs: readers
"""docs/reference/iceberg.md: "`--erase-within` holds for published snapshots too." docs/reference/tables.md: by the deadline, the values are in no object.
A row is deleted, and an engine loads the table. The row is erased from the table's own files, and the table is published a few epochs later.
The snapshot of that load now lasts for `keep`, with the file that has the deleted value."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import pyarrow.parquet
from _engines_common import *
from harness import *

DEADLINE = 50


def case():
    cluster = Cluster(epoch_length="250ms", erase_within=f"{DEADLINE}s")
    publish = lambda table: cluster.call("PATCH", f"/v1/tables/{table}", {"publish": {"every": "1s", "keep": "365d"}}).ok()
    for table in ("control", "scans"):
        cluster.create(table)
        cluster.append(table, [{"id": 1, "val": "secret"}, {"id": 2, "val": "kept"}]).ok()
    publish("control")
    for table in ("control", "scans"):
        cluster.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.1").ok()
    deleted = time.monotonic()

    while cluster.call("GET", "/v1/tables/scans/rows?version=1").status != 410:
        assert time.monotonic() < deleted + DEADLINE
        load(cluster, "scans")
        time.sleep(0.3)
    time.sleep(1.5)
    publish("scans")
    time.sleep(deleted + DEADLINE + 15 - time.monotonic())

    def files_with_the_value(table):
        loaded, found = pyiceberg(cluster, "iceberg").load_table(f"default.{table}"), set()

        def search(snapshot):
            for task in loaded.scan(snapshot_id=snapshot.snapshot_id).plan_files():
                with loaded.io.new_input(task.file.file_path).open() as file:
                    if "secret" in pyarrow.parquet.read_table(file)["val"].to_pylist():
                        found.add(task.file.file_path)
        for snapshot in loaded.snapshots():
            attempt(lambda: search(snapshot))
        return sorted(found)

    assert not files_with_the_value("control")
    found = files_with_the_value("scans")
    expect(not found, f"{time.monotonic() - deleted:.0f} s after the delete, with --erase-within {DEADLINE}s, an engine can read the value in {found}")


main(case)
