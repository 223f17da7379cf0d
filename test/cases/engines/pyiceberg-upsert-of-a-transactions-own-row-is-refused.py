# needs: readers
"""docs/engines.md: PyIceberg's upsert of depots' rows lands once the table allows overwrites. Here a transaction's second upsert replaces all that its first has inserted.
A node that guessed which commits are upserts answered 400. In the control it replaces only a part."""
import pyarrow
from _engines_common import allow_overwrites, attempt, pyiceberg
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")

    def play(name, new):
        c.create(name)
        allow_overwrites(c, name)
        for n in range(3):
            c.append(name, [{"id": n, "val": "depot"}]).ok()
        table = pyiceberg(c).load_table(f"default.{name}")
        with table.transaction() as both:
            for ids, val in ([0, 1, *new], "first"), ([100], "second"):
                both.upsert(pyarrow.Table.from_pylist([{"id": n, "val": val} for n in ids], table.schema().as_arrow()), ["id"])
    play("control", [100, 101])
    error = attempt(lambda: play("scans", [100]))
    expect(not error, error)
    rows = sorted((row["id"], row["val"]) for row in c.rows("scans"))
    expect(rows == [(0, "first"), (1, "first"), (2, "depot"), (100, "second")], f"the upserts left {rows}")


main(case)
