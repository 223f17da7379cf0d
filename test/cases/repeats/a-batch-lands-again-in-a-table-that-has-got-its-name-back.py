"""An idempotent producer's records land once, however late the repeat. If the batch may be in a table that has been erased, it "fails with `INVALID_RECORD`"
(docs/reference/kafka.md). That fails after a swap is undone: the table that gets its name back still knows the producer from its first time,
and that is taken to prove that the producer has gone on since. So the repeat lands again. Short epochs only bring the erasure on."""
import struct
from concurrent.futures import ThreadPoolExecutor

import harness
from _ingest_kafka import RETRIED, _string, batch
from _kafka_wire import Wire
from harness import Cluster, expect, wait_until


def repeat_after_erasure(c, name, undoes):
    """Returns the answer to the repeat, and the rows of the table that has the name in the end."""
    wire, rename = Wire(c), lambda old, new: c.call("PATCH", f"/v1/tables/{old}", {"name": new}).ok()

    def send(data):
        def once():
            answer = wire.ask(0, 3, struct.pack(">hhii", -1, -1, 9000, 1) + _string(name) + struct.pack(">iii", 1, 0, len(data)) + data)
            code = struct.unpack_from(">h", answer, 14 + len(name))[0]
            return code not in RETRIED and [code]
        return wait_until(once, 20)[0]

    c.create(name)
    producer = wire.new_id()
    assert send(batch([{"id": 1}], producer, 0, 0)) == 0
    rename(name, f"{name}_old")
    c.create(name)
    second = batch([{"id": 2}], producer, 0, 1)
    assert send(second) == 0 and [row["id"] for row in c.rows(name)] == [2]

    c.call("DELETE", f"/v1/tables/{name}").ok()
    if undoes:
        rename(f"{name}_old", name)
    else:
        c.create(name)
    assert send(second) == 0 and 2 not in [row["id"] for row in c.rows(name)], "it landed again even before the erasure"
    assert wait_until(lambda: name not in [t["name"] for t in c.call("GET", "/v1/tables?dropped=true").ok().json()["tables"]], 90, 0.5)
    wire = Wire(c)
    return send(second), [row["id"] for row in c.rows(name)]


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="30s")
    with ThreadPoolExecutor(2) as pool:
        control, (code, rows) = pool.map(repeat_after_erasure, (c, c), ("vans", "scans"), (False, True))
    assert control == (87, []), f"with a new table, the repeat got {control}"
    expect(2 not in rows, f"the repeat got the code {code}, and landed again: the table has the rows {rows}")


harness.main(case)
