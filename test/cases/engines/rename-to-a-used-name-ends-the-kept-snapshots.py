# needs: readers
"""docs/engines.md: a published table's snapshots stay for `keep`, on /iceberg too, up to the last 2,048.
A published table is renamed to a name that a dropped table once had, as when a new table takes an old one's place.
Travel by timestamp on /iceberg must still find its earlier snapshots. They are all gone."""
from _engines_common import *
from harness import *


def case():
    cluster = Cluster(epoch_length="1s")
    catalog = pyiceberg(cluster, "iceberg")
    cluster.create("used")
    cluster.call("DELETE", "/v1/tables/used").ok()

    def travel(table, milliseconds):
        loaded = catalog.load_table(f"default.{table}")
        snapshot, got = loaded.snapshot_as_of_timestamp(milliseconds), []
        return attempt(lambda: got.extend(loaded.scan(snapshot_id=snapshot.snapshot_id).to_arrow()["id"].to_pylist())) or got if snapshot else "no snapshot"

    def play(table, name):
        cluster.create(table)
        cluster.call("PATCH", f"/v1/tables/{table}", {"publish": {"every": "2s", "keep": "30d"}}).ok()
        cluster.append(table, [{"id": 1}]).ok()
        load(cluster, table)
        then = int(time.time() * 1000)
        time.sleep(0.1)
        cluster.append(table, [{"id": 2}]).ok()
        assert travel(table, then) == [1]
        cluster.call("PATCH", f"/v1/tables/{table}", {"name": name}).ok()
        return travel(name, then)

    assert play("control", "unused") == [1]
    got = play("scans", "used")
    expect(got == [1], f"keep is 30 days, but after the rename, travel to a moment ago gives: {got}")


main(case)
