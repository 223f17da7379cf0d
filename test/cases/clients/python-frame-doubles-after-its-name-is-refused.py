# needs: python
"""docs/writing.md: a frame's pieces "land in order and once each", and sent again with error.name it "adds exactly what is missing". Two corrections double its rows.
A frame with a number that no node takes, such as 0, is refused only at its last row, since only that goes under the number. No repeat can finish it, and under
the number 1 all of it lands again. And a partly written frame that is sent again as dicts, under the error's name, goes as one write, although that name has in_pieces.

The controls are a small frame under 0 and then 1, and the corrected rows as a frame."""
import contextlib

import pyarrow
import turntable
from harness import Cluster, expect, main


def renumbered(c, db, table, rows):
    c.create(table)
    frame = pyarrow.table({"id": range(rows), "val": ["x" * 70] * rows})
    for sequence in 0, 1:
        with contextlib.suppress(ValueError, turntable.TurntableError):
            db.append(table, frame, producer="depot-9", sequence=sequence)
    return db.describe(table)["rows"] - rows


def corrected(c, db, table, form):
    c.create(table)
    rows = [{"id": i, "val": "x" * (17 << 20 if i == 1000 else 5)} for i in range(2000)]
    try:
        db.append(table, pyarrow.Table.from_pylist(rows))
    except turntable.PartlyWritten as error:
        rows[1000]["val"] = "x" * (9 << 20)
        with contextlib.suppress(ValueError, turntable.TurntableError):
            db.append(table, form(rows), **error.name)
    return db.describe(table)["rows"] - len(rows)


def case():
    c = Cluster("--nodes 1")
    db = turntable.Client(c.url(), c.token)
    assert renumbered(c, db, "small", 1000) == 0 and corrected(c, db, "frame", pyarrow.Table.from_pylist) == 0
    surplus = {"under 0 and then 1": renumbered(c, db, "large", 300_000), "again as dicts": corrected(c, db, "dicts", list)}
    expect(max(surplus.values()) <= 0, f"so many rows have landed twice: {surplus}")


main(case)
