# needs: readers
"""docs/reference/iceberg.md: in the published history a time "may lack the writes of up to one `every`". docs/engines.md: a query "never gets a wrong answer".
A table has had a row for much longer than `every` when it is first published. DuckDB travels to a time just before that publication.
It must get the row, or fail. It gets an empty table, through /iceberg/published and from the bucket."""
import datetime

from _engines_common import *
from harness import *


def case():
    cluster = Cluster(epoch_length="1s")
    db = duckdb(cluster, "iceberg/published")
    publish = lambda table: cluster.call("PATCH", f"/v1/tables/{table}", {"publish": {"every": "2s", "keep": "1h"}}).ok()

    def read(source):
        got = []
        return None if attempt(lambda: got.extend(id for id, in db.execute(f"SELECT id FROM {source} ORDER BY id").fetchall())) else got

    def travel(table):
        assert wait_until(lambda: read(f"tt.default.{table}") == [1, 2], 30)
        location = cluster.call("GET", f"/v1/tables/{table}").ok().json()["publish"]["location"]
        return [read(f"tt.default.{table} AT (TIMESTAMP => TIMESTAMP '{then}')"), read(f"iceberg_scan('{location}', snapshot_from_timestamp = TIMESTAMP '{then}')")]

    for table in ("control", "scans"):
        cluster.create(table)
        cluster.append(table, [{"id": 1}]).ok()
    publish("control")
    time.sleep(10)
    then = datetime.datetime.now(datetime.UTC).replace(tzinfo=None)
    time.sleep(0.2)
    for table in ("control", "scans"):
        cluster.append(table, [{"id": 2}]).ok()
    publish("scans")

    assert travel("control") == [[1], [1]]
    got = travel("scans")
    expect(all(each in (None, [1]) for each in got), f"every is 2 s, and row 1 had been there for 10 s, but travel through the catalog and the bucket gave {got}")


main(case)
