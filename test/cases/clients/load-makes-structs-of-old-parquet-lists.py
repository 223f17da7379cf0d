# fails: was loaded as
# needs: readers
"""docs/reference/load.md: "Parquet brings its own types, including structs, lists and maps." parquet-avro by default writes a list of lists in
two levels, which Parquet's rules and pyarrow read as such. `load` silently makes it a list of structs with a field "array"."""
import io

import pyarrow.parquet
from _loading import load
from _outside_parquet import old_lists
from harness import Cluster, expect, main


def loaded(c, depth, values):
    file, rows = old_lists("legs", lambda _: "array", depth, values), [{"legs": value} for value in values]
    assert pyarrow.parquet.read_table(io.BytesIO(file)).to_pylist() == rows
    return load(c, file, suffix="parquet"), rows


def case():
    c = Cluster("--nodes 1")
    got, rows = loaded(c, 1, [[5, 6], []])
    assert got.rows == rows
    got, rows = loaded(c, 2, [[[5, 6], [], [7]], []])
    expect(got.rows == rows or got.status and not got.rows, f"{rows} was loaded as {got.columns}: {got.rows}")


main(case)
