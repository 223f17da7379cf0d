"""Promise 1; docs/reference/clients.md: a frame that stops with table_altered "says how much is in the old table. Sent again, all of it lands in the new one."
A large frame's outcome is unknown, and none of it has landed. The table is rotated, and the frame is repeated under the error's name.
Its first piece goes on to the new table. The second still names the old one, and is refused with the words that the first is in the former table."""
# needs: python
import pyarrow, turntable
from harness import Cluster, expect, main

ROWS = 20_000


def case():
    c = Cluster("--nodes 1 --turns classic")  # With shared turns, the start replays the first piece.
    c.create("t")
    db = turntable.Client(c.url(), c.token)
    frame = pyarrow.table({"id": range(ROWS), "val": ["x" * 2000] * ROWS})
    impatient = turntable.Client(c.url(), c.token, try_timeout=1, retry_for=1)
    impatient.append("t", [{"id": -1}])
    c.pause("store")
    try:
        impatient.append("t", frame)
        assert False, "a write landed without the store"
    except turntable.OutcomeUnknown as error:
        name = error.name
    c.kill("node-1")
    c.resume("store")
    c.start("node-1")
    assert c.await_ready()
    c.call("PATCH", "/v1/tables/t", {"name": "t_old"}).ok()
    c.create("t")
    count = lambda table: db.read(table, columns=["id"], where=["id.ge.0"]).num_rows if table in db.tables() else 0
    said = []
    for _ in range(3):
        try:
            db.append("t", frame, **name)
            break
        except turntable.TurntableError as error:
            said.append(str(error))
    old, new = count("t_old"), count("t")
    if said:
        db.append("t", frame)  # as one does who is told that the rows are in the former table
    expect(not said and (old, new) == (0, ROWS), f"{len(said)} of 3 repeats said: {said[:1]}. The former table had {old} rows and the present one {new}. "
           f"Sent again, the frame of {ROWS} rows has {count('t')} there")


main(case)
