# needs: readers
# fails: this statement replaces rows that were written over HTTP
"""docs/reference/iceberg.md: upserts land, and the append after a delete may have as many other rows "as the transaction removes of its own". Here a transaction's
second upsert replaces all that its first has inserted, and it gets 400. In the control it replaces only a part."""
import pyarrow
from _engines_common import attempt, pyiceberg
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")

    def play(name, new):
        c.create(name)
        for n in range(3):
            c.append(name, [{"id": n, "val": "depot"}]).ok()
        table = pyiceberg(c).load_table(f"default.{name}")
        with table.transaction() as both:
            for ids, val in ([0, 1, *new], "first"), ([100], "second"):
                both.upsert(pyarrow.Table.from_pylist([{"id": n, "val": val} for n in ids], table.schema().as_arrow()), ["id"])
    play("control", [100, 101])
    error = attempt(lambda: play("scans", [100]))
    expect(not error, error)


main(case)
