# needs: readers
"""docs/reference/iceberg.md: PyIceberg's deletes leave the surviving rows untouched, and writers get statistics by which they can't take every row
to match `DELETE … WHERE c != x` "and drop the nulls too". One transaction has two deletes. The first rewrites a file of depots' rows, and
the second judges that copy by the statistics which PyIceberg has given it. It drops the whole file, with rows that match neither delete."""
from _engines_common import *
from harness import *

ROWS = [{"id": 1, "val": "void"}, {"id": 2, "val": "void"}, {"id": 3, "val": None}, {"id": 4, "val": None}]
DELETES = ["id = 1", "val != 'ok'"]


def case():
    cluster = Cluster()
    catalog = pyiceberg(cluster)
    for table in ("apart", "together"):
        cluster.create(table)
        cluster.append(table, ROWS).ok()

    for condition in DELETES:
        catalog.load_table("default.apart").delete(condition)
    assert ids(cluster, "apart") == [3, 4]

    def together():
        with catalog.load_table("default.together").transaction() as transaction:
            for condition in DELETES:
                transaction.delete(condition)
    error = attempt(together)
    got = ids(cluster, "together")
    expect(got == ([1, 2, 3, 4] if error else [3, 4]), f"rows 3 and 4 have a null val, and match neither of {DELETES}, but the table now has {got}")


main(case)
