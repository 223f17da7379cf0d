# needs: kafka
"""docs/reference/tables.md: "A read with `after` leaves out deleted and expired rows, and the rows that their keys had got by then".
Debezium's late event loses to the key's row, and a user then deletes that row. Changes from between the two still have the late event, so whoever applies them
is left with an old row of a deleted key. 143dcc3b gave nothing. The control reads from before the winner."""
from _outside_records import Topic, event, start
from harness import expect, main


def case():
    c, _ = start()
    to = Topic(c, "id:long:required address:string --key id", "--envelope debezium")
    old, new = (event("u", {"id": 1, "address": address}) for address in ("old", "new"))
    dead = to.producer()
    assert not to.send(old, key=b"1", by=dead) and not to.send(old, new, key=b"1")
    version = c.call("GET", f"/v1/tables/{to.name}/rows").ok().headers["Turntable-Version"]
    to.refusal(old, key=b"1", by=dead)  # It may lose instead.
    assert c.call("DELETE", f"/v1/tables/{to.name}/rows?where=id.eq.1").ok().json()["rows"] == 1
    assert not to.rows() and not c.rows(to.name, "?after=0")
    got = [(row["id"], row["address"], row["_turntable_deleted"]) for row in c.rows(to.name, f"?after={version}")]
    expect(got == [(1, None, True)], f"after the delete, the changes have more or less than its tombstone: {got}")


main(case)
