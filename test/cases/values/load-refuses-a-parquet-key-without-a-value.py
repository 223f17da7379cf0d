# needs: python
"""In Parquet's footer a key's value is optional, but `load` refuses such a file for a "missing required field". pyarrow reads it."""
import io

import pyarrow
import pyarrow.parquet
from _loading import expect_loaded
from harness import Cluster, main

ROWS = [{"id": 1}, {"id": 2}]


def with_a_bare_key():
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(ROWS, metadata={"checked": "yes"}), file := io.BytesIO())
    whole, value = file.getvalue(), b"\x18\x03yes"  # Thrift's field, with its type and length
    assert whole.count(value) == 1
    footer = int.from_bytes(whole[-8:-4], "little") - len(value)
    return whole[:-8].replace(value, b"") + footer.to_bytes(4, "little") + b"PAR1"


def case():
    c, file = Cluster("--nodes 1"), with_a_bare_key()
    assert pyarrow.parquet.read_table(io.BytesIO(file)).to_pylist() == ROWS
    expect_loaded(c, "such a key for the file", file, ROWS, suffix="parquet")


main(case)
