# needs: python
"""As a-repeated-frame-stops-in-the-table-that-took-the-name, with default settings, so that a replay may land the frame's first piece before the table is rotated.
The repeat must then say so, and the frame must land whole and once in the new table when it is sent again."""
import pyarrow
import turntable
from harness import Cluster, expect, main

ROWS = 20_000


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    db, impatient = turntable.Client(c.url(), c.token), turntable.Client(c.url(), c.token, try_timeout=1, retry_for=1)
    frame = pyarrow.table({"id": range(ROWS), "val": ["x" * 2000] * ROWS})

    def count(table):
        return db.read(table, columns=["id"], where=["id.ge.0"]).num_rows
    impatient.append("t", [{"id": -1}])
    c.pause("store")
    try:
        impatient.append("t", frame)
        raise AssertionError("a write landed without the store")
    except turntable.OutcomeUnknown as error:
        name = error.name
    c.kill("node-1")
    c.resume("store")
    c.start("node-1")
    assert c.await_ready()
    c.call("PATCH", "/v1/tables/t", {"name": "t_old"}).ok()
    c.create("t")
    try:
        db.append("t", frame, **name)
        expect(not count("t_old"), "the repeat succeeded, although the former table has a piece")
    except turntable.TurntableError as error:
        expect(count("t_old") and not count("t"), f"the former table has {count('t_old')} rows and the present one {count('t')}, but the repeat said: {error}")
        db.append("t", frame)
    expect(count("t") == ROWS, f"the present table has {count('t')} of {ROWS} rows")
    return f"the former table has {count('t_old')} rows"


main(case)
