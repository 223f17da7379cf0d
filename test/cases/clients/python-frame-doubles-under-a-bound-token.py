# needs: python
"""docs/writing.md: a frame that failed part-way, sent again with error.name, "adds exactly what is missing", and a producer's numbers are the same for
every token. A frame goes in pieces as depot-9's number 41. Its token is revoked after the first pieces, and is replaced by one that is bound to depot-9,
as docs/security.md advises. The pieces are numbered in a series, and a bound token's series are its own. So the first pieces land again.

The control replaces the token by another that is not bound."""
import threading

import pyarrow
import turntable
from harness import Cluster, expect, main
from processes import wait_until

ROWS = 600_000


def resend(c, table, **binding):
    c.create(table)
    frame = pyarrow.table({"id": range(ROWS), "val": [f"{i:0200}" for i in range(ROWS)]})
    first = turntable.Client(c.url(), c.new_token(f"{table}-old", "append"))

    def revoke():
        wait_until(lambda: c.call("GET", f"/v1/tables/{table}").json()["rows"], 60, step=0.01)
        c.call("DELETE", f"/v1/tokens/{table}-old").ok()

    threading.Thread(target=revoke).start()
    try:
        first.append(table, frame, producer="depot-9", sequence=41)
        raise AssertionError("the token was revoked too late")
    except (turntable.PartlyWritten, turntable.OutcomeUnknown) as error:
        print(error)
        name = error.name
    try:
        print(turntable.Client(c.url(), c.new_token(f"{table}-new", "append", **binding)).append(table, frame, **name))
    except (turntable.Refused, turntable.PartlyWritten) as refusal:
        print(refusal)
    return c.call("GET", f"/v1/tables/{table}").json()["rows"]


def case():
    c = Cluster("--nodes 1")
    assert resend(c, "control") == ROWS
    rows = resend(c, "scans", producer="depot-9")
    expect(rows <= ROWS, f"a frame of {ROWS} rows was sent twice as depot-9's number 41, and the table has {rows}")


main(case)
