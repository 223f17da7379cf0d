# needs: readers
"""T29. The nodes discard what `load` sends for _turntable_value, so an unfit row that was read and loaded again became a row of nulls.
`load` must stop at it in each format, and still take the sound rows."""
import json

import pyarrow
import pyarrow.parquet
from harness import Cluster, expect, main


def write(path, rows):
    if path.suffix == ".parquet":
        schema = pyarrow.schema([("parcel", pyarrow.string()), ("_turntable_value", pyarrow.binary())])
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows, schema), path)
    elif path.suffix == ".csv":
        path.write_text("parcel,_turntable_value\n" + "".join(f"{row['parcel'] or ''},{row['_turntable_value']}\n" for row in rows))
    else:
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))


def case() -> None:
    c = Cluster("--nodes 1")
    sound, unfit = {"parcel": "P1", "_turntable_value": "e30="}, {"parcel": None, "_turntable_value": "UDI="}
    for table, place in ("ndjson", "line 2"), ("csv", "line 3"), ("parquet", "row 2"):
        c.create(table, parcel="string", _turntable_value="binary")
        write(path := c.directory / f"rows.{table}", [sound, unfit])
        done = c.cli("load", path, "--table", table, "--allow-rounding")
        expect(done.returncode and f"{place}: it is an unfit row" in done.stderr and not c.rows(table), f"load said {done.stdout}{done.stderr}")
        write(path, [sound])
        c.cli("load", path, "--table", table).check_returncode()
        assert [row["parcel"] for row in c.rows(table)] == ["P1"]


main(case)
