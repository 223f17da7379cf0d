"""An idempotent producer's records land once, and a batch that may be in an erased table "fails with `INVALID_RECORD`" (docs/reference/kafka.md).
A swap of tables is undone. The table that has come back is then renamed, and the topic is led to a third. Once the table in between is erased, a repeat of its batch lands in the third.
The control moves the topic before the rename. Short epochs only bring the erasure on."""
import time

from _ingest_kafka import batch
from _kafka_wire import Wire
from harness import Cluster, expect, main, wait_until


def before_erasure(c, name, moves_first):
    wire, rename = Wire(c), lambda old, new: c.call("PATCH", f"/v1/tables/{old}", {"name": new}).ok()
    c.create(name)
    c.create(f"{name}_next")
    producer = wire.new_id()
    assert wire.deliver(name, batch([{"id": 1}], producer, 0, 0)) == 0
    rename(name, f"{name}_old")
    c.create(name)
    second = batch([{"id": 2}], producer, 0, 1)
    assert wire.deliver(name, second) == 0 and [row["id"] for row in c.rows(name)] == [2]
    c.call("DELETE", f"/v1/tables/{name}").ok()
    rename(f"{name}_old", name)
    time.sleep(2)
    steps = [lambda: rename(name, f"{name}_archive"), lambda: c.call("PUT", f"/v1/topics/{name}", {"table": f"{name}_next"}).ok()]
    for step in reversed(steps) if moves_first else steps:
        step()
    assert wire.deliver(name, second) == 0 and not c.rows(f"{name}_next")
    return lambda: (Wire(c).deliver(name, second), [row["id"] for row in c.rows(f"{name}_next")])


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="30s")
    control, repeat = before_erasure(c, "vans", True), before_erasure(c, "scans", False)
    assert wait_until(lambda: not c.call("GET", "/v1/tables?dropped=true").ok().json()["tables"], 90, 0.5)
    got = control()
    assert got == (87, []), got
    code, rows = repeat()
    expect(not rows, f"the repeat got the code {code}, and landed again: the third table has the rows {rows}")


main(case)
