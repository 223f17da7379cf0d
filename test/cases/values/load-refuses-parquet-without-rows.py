# needs: python
"""pyarrow writes an empty table as a row group without rows. `load` stops at it with "Seek: invalid offset", so a job fails on a day with nothing to export.
It must add nothing, and exit with 0. A file that is cut off must still be refused."""
import io

import pyarrow
import pyarrow.parquet
from _loading import expect_loaded, load
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("scans", id="long")
    pyarrow.parquet.write_table(pyarrow.table({"id": pyarrow.array([], "int64")}), file := io.BytesIO())
    got = load(c, file.getvalue()[:-20], table="scans", suffix="parquet")
    expect(got.status != 0, f"with a file that is cut off, {got}")
    expect_loaded(c, "an empty table", file.getvalue(), [], table="scans", suffix="parquet")


main(case)
