# needs: python
"""docs/guarantees.md: a repeat adds nothing. A frame stops at a bad row in its last piece. It is sent again under the same key, but without the rest of error.name:
once as dicts, and once with a token that is bound to a producer. Its first pieces land again. The control repeats it as a frame, with the first token."""
import contextlib

import pyarrow
import turntable
from harness import Cluster, expect, main

ROWS = 100_000


def frame(last_id: int) -> pyarrow.Table:
    return pyarrow.table({"id": [*range(ROWS - 1), last_id], "val": [f"{i:0200}" for i in range(ROWS)]})


def case() -> None:
    c = Cluster("--nodes 1")
    db, corrected = turntable.Client(c.url(), c.token), frame(ROWS)
    bound = turntable.Client(c.url(), c.new_token("bound", "append", producer="depot-9"))

    def rows_after(table: str, client: turntable.Client, rows: object) -> int:
        c.create(table, id="int", val="string")
        with contextlib.suppress(turntable.PartlyWritten):
            db.append(table, frame(1 << 40), key="monday")
        assert 0 < c.call("GET", f"/v1/tables/{table}").json()["rows"] < ROWS
        with contextlib.suppress(turntable.Refused, turntable.PartlyWritten, ValueError):
            client.append(table, rows, key="monday")
        return int(c.call("GET", f"/v1/tables/{table}").json()["rows"])

    assert rows_after("control", db, corrected) == ROWS
    ids = corrected.select(["id"]).to_pylist()  # Dicts are never split, so all must fit one write.
    counts = {"as_dicts": rows_after("as_dicts", db, ids), "under_a_bound_token": rows_after("under_a_bound_token", bound, corrected)}
    doubled = {table: count for table, count in counts.items() if count > ROWS}
    expect(not doubled, f"frames that were sent again under their names have too many rows: {doubled}")


main(case)
