# fails: a column's type has changed since
# needs: python
"""writing.md: "If a load stops, run the same command again", and "every row lands once". reference/load.md: for "the same file again, at any
time", nothing is added, and load says so.

A load of Parquet stops at an amount that is too large for its column. The column is widened, as tables.md allows. The same command is then
refused for good, and suggests --as, with which the rows that have landed land again. It does carry on if an int becomes a long."""
from decimal import Decimal

import pyarrow
import pyarrow.parquet
from _user_files import column, folder, load
from harness import Cluster, expect, main

ROWS = 200_000


def play(cluster, table, narrow, wide, kind, make):
    path = folder() / "charges.parquet"
    amounts = pyarrow.array([make(1)] * (ROWS - 1) + [make(10**12)], kind)
    pyarrow.parquet.write_table(pyarrow.table({"id": range(ROWS), "amount": amounts}), path)
    cluster.create(table, id="long", amount=narrow)
    status, said = load(cluster, table, path)
    assert status != 0 and column(cluster, table, "id"), said
    assert cluster.cli("widen-column", table, "amount", wide).returncode == 0
    return load(cluster, table, path)[1], column(cluster, table, "id")


def case():
    cluster = Cluster()
    said, ids = play(cluster, "control", "int", "long", pyarrow.int64(), int)
    assert ids == list(range(ROWS)), said
    said, ids = play(cluster, "charges", "decimal(9,2)", "decimal(18,2)", pyarrow.decimal128(18, 2), Decimal)
    expect(ids == list(range(ROWS)), f"the table has {len(ids)} of {ROWS} rows. load said: {said}")


main(case)
