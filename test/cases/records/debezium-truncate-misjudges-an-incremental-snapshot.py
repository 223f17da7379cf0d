# needs: kafka
# fails: with an incremental snapshot the table has \[1\], and Postgres has \[2\]
"""docs/reference/kafka.md: a truncate from Postgres "removes exactly the rows that came before it there, whichever partition is ahead".
An incremental snapshot's rows have no lsn, so their time is dropped too, and they go by the order of landing. One from before the truncate that lands after it
stays, and one from after it that lands before it is lost. The control has updates in their places."""
from _outside_records import Topic, start
from harness import expect, main


def event(op, n, row=None):
    return {"before": None, "after": row, "source": {"ts_ms": 1799000000000 + 1000 * n, "lsn": 1000 + n, "txId": n}, "op": op}


def read(n, row):
    return event("r", n, row) | {"source": {"ts_ms": 1799000000000 + 1000 * n, "snapshot": "incremental", "lsn": None, "txId": None}}


def ids_after(c, again):
    to = Topic(c, "id:long:required --key id", "--envelope debezium")
    log = [event("c", 1, {"id": 1}), again(2, {"id": 1}), event("t", 3), event("c", 4, {"id": 2}), again(5, {"id": 2})]
    for n in 0, 3, 4, 2, 1:  # Each key's events keep their order.
        assert not to.send(log[n])
    return [row["id"] for row in to.rows()]


def case():
    c, _ = start()
    assert ids_after(c, lambda n, row: event("u", n, row)) == [2]
    got = ids_after(c, read)
    expect(got == [2], f"with an incremental snapshot the table has {got}, and Postgres has [2]")


main(case)
