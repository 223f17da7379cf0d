# needs: readers
"""PyIceberg's `inspect.entries()` raises TypeError on any table with rows, because manifests have no column_sizes. The control is `inspect.files()`."""
from _engines_common import attempt, pyiceberg
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    c.append("scans", [{"id": 1, "val": "a"}, {"id": 2, "val": "b"}]).ok()
    table = pyiceberg(c, "iceberg").load_table("default.scans")
    assert len(table.inspect.files()) == 1
    error = attempt(table.inspect.entries)
    expect(not error, f"inspect.entries() fails: {error}")
    c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.2").ok()
    error = attempt(table.refresh().inspect.entries)
    expect(not error, f"after a delete, inspect.entries() fails: {error}")


main(case)
