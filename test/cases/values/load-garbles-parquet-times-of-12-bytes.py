# needs: python
"""`load` reads a Parquet TIMESTAMP that is stored in 12 fixed bytes as if it had 8, and exits with 0. The file has 08:15 to 08:18 on 2026-03-31.
internal/cli/load/parquet_types.go never checks the physical type. It must read the times, or stop and name the column. INT64 and INT96 must go on loading."""
import datetime
import io
import pathlib

import pyarrow
import pyarrow.parquet
from _loading import load
from harness import Cluster, expect, main

TIMES = [datetime.datetime(2026, 3, 31, 8, minute, tzinfo=datetime.timezone.utc) for minute in range(15, 19)]
RIGHT = [f"{at:%FT%T}.000000Z" for at in TIMES]


def case():
    c = Cluster("--nodes 1")

    def into(table, contents):
        c.create(table, stamp="timestamptz")
        return load(c, contents, table=table, suffix="parquet")

    for kind in ("int64", "int96"):
        pyarrow.parquet.write_table(pyarrow.table({"stamp": TIMES}), file := io.BytesIO(), use_deprecated_int96_timestamps=kind == "int96")
        got = into(kind, file.getvalue())
        expect(got.values("stamp") == RIGHT, f"with times as {kind}, {got}")
    got = into("fixed", pathlib.Path(__file__).parents[1].joinpath("parts/times-of-12-bytes.parquet").read_bytes())
    expect(got.values("stamp") == RIGHT or got.stopped_naming('"stamp"'), f"the times are {got.values('stamp')}: {got}")


main(case)
