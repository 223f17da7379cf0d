# needs: kafka
"""docs/reference/kafka.md: a truncate removes exactly the rows that came before it.
An incremental snapshot's rows have no lsn. A dead Connect's row from before the truncate lands after it, and must not stay.
Its truncate lands after the next Connect's rows, and must leave them. The control has updates in their places."""
from _outside_records import Topic, start
from harness import expect, main


def event(op, n, row=None):
    return {"before": None, "after": row, "source": {"ts_ms": 1799000000000 + 1000 * n, "lsn": 1000 + n, "txId": n}, "op": op}


def read(n, row):
    return event("r", n, row) | {"source": {"ts_ms": 1799000000000 + 1000 * n, "snapshot": "incremental", "lsn": None, "txId": None}}


def ids_after(c, again, late):
    to = Topic(c, "id:long:required --key id", "--envelope debezium")
    log = [event("c", 1, {"id": 1}), again(2, {"id": 1}), event("t", 3), event("c", 4, {"id": 2}), again(5, {"id": 2})]
    dead = to.producer()
    assert not to.send(*log[:late], by=dead) and not to.send(*log[1:])
    to.refusal(log[late], by=dead)  # It may lose instead.
    return [row["id"] for row in to.rows()]


def case():
    c, _ = start()
    for late in 1, 2:
        assert ids_after(c, lambda n, row: event("u", n, row), late) == [2]
        got = ids_after(c, read, late)
        expect(got == [2], f"with an incremental snapshot the table has {got}, and Postgres has [2]")


main(case)
