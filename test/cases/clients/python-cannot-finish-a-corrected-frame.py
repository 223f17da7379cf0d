# needs: python
"""docs/writing.md: after PartlyWritten, "Correct the frame if you need to, and call db.append(table, frame, **error.name) with all of it. That adds exactly what is missing".
A large CSV file lacks one value of a required column, so pandas reads that column as float64. The first pieces land. The file is corrected and read again,
and the column is now int64, with the same values. The pieces that have landed are known by their bytes, so the frame gets 422, whose advice is to use a new name.

The control corrects the frame in a way that keeps the column's type."""
import io

import pandas
import turntable
from harness import Cluster, expect, main

ROWS, BAD = 300_000, 250_000


def export(missing):
    return pandas.read_csv(io.StringIO("id,val\n" + "".join(f"{'' if i == missing else i},parcel-{i:070}\n" for i in range(ROWS))))


def rows_after(db, table, corrected):
    db.create_table(table, {"id": "long", "val": "string"}, required=["id"])
    try:
        db.append(table, export(BAD))
        raise AssertionError("the bad row was taken")
    except turntable.PartlyWritten as error:
        try:
            db.append(table, corrected, **error.name)
        except turntable.TurntableError as refusal:
            print(repr(refusal))
    return db.describe(table)["rows"]


def case():
    c = Cluster("--nodes 1")
    db = turntable.Client(c.url(), c.token)
    assert rows_after(db, "control", export(BAD).fillna({"id": BAD})) == ROWS
    rows = rows_after(db, "scans", export(None))
    expect(rows == ROWS, f"the corrected frame was sent under the error's name, and the table has {rows} of its {ROWS} rows")


main(case)
