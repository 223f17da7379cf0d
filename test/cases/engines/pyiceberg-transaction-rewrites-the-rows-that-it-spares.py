# needs: readers
"""docs/reference/iceberg.md: "PyIceberg deletes by rewriting whole files. Only the difference is committed, so the rows that survive are untouched."
docs/engines.md: "The rows that its `delete` keeps don't lose their nulls here", and incremental reads "get each row once".
A transaction appends a row and then deletes another. The depots' rows that share a file with the deleted one are removed and added again:
their null lists become empty ones, and readers of new rows get them a second time. They must be untouched, or the commit must fail."""
import pyarrow
from _engines_common import *
from harness import *


def play(cluster, table, delete_first):
    """Returns the rows that the transaction has spared, and the ids that an incremental read and a read with `after` then get."""
    cluster.create(table, id="long", items="list<struct<grams:long>>")
    allow_overwrites(cluster, table)
    for ids in ([1, 2, 3], [4]):
        version = cluster.append(table, [{"id": n} for n in ids]).ok().json()["version"]
        loaded = pyiceberg(cluster).load_table(f"default.{table}")
    before = loaded.current_snapshot().snapshot_id

    def change():
        with loaded.transaction() as transaction:
            steps = [lambda: transaction.delete("id = 1"),
                     lambda: transaction.append(pyarrow.Table.from_pylist([{"id": 9, "items": [{"grams": 1}]}], loaded.schema().as_arrow()))]
            for step in steps if delete_first else reversed(steps):
                step()
    if attempt(change):
        return None
    new = pyiceberg(cluster, "iceberg").load_table(f"default.{table}").incremental_append_scan(from_snapshot_id_exclusive=before).to_arrow()
    spared = {each["id"]: each["items"] for each in cluster.rows(table) if each["id"] != 9}
    return spared, sorted(new["id"].to_pylist()), sorted(each["id"] for each in cluster.rows(table, f"?after={version}"))


def case():
    cluster, right = Cluster(), ({2: None, 3: None, 4: None}, [9], [9])
    assert play(cluster, "control", delete_first=True) == right
    got = play(cluster, "scans", delete_first=False)
    expect(got in (None, right), got and f"after an append and a delete in one transaction, the rows that had null lists are {got[0]}. "
           f"Only 9 is new, but an incremental read gets {got[1]}, and a read with after gets {got[2]}")


main(case)
