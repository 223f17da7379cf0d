"""An idempotent batch "that has landed in the old table does not land in the new one" when its topic moves (docs/reference/kafka.md). A topic remembers only
16 tables. If it then comes back to one that knows the producer from earlier, a repeat lands there too, and two live tables have the record.
Short epochs only set the moves apart in time."""
import struct
import time

import harness
from _ingest_kafka import RETRIED, _string, batch
from _kafka_wire import Wire
from harness import Cluster, expect, wait_until


def tables_with_the_record(c, name, others):
    topic, tables = f"depot-{name}", [f"{name}_{n}" for n in range(2 + others)]
    lead = lambda table: c.call("PUT", f"/v1/topics/{topic}", {"table": table}).ok()

    def send(data):
        wire = Wire(c)
        request = struct.pack(">hhii", -1, -1, 9000, 1) + _string(topic) + struct.pack(">iii", 1, 0, len(data)) + data
        return wait_until(lambda: (code := struct.unpack_from(">h", wire.ask(0, 3, request), 14 + len(topic))[0]) not in RETRIED and [code], 20)[0]

    for table in tables:
        c.create(table)
    producer = Wire(c).new_id()
    lead(tables[0])
    assert send(batch([{"id": 1}], producer, 0, 0)) == 0
    lead(tables[1])
    second = batch([{"id": 2}], producer, 0, 1)
    assert send(second) == 0
    for table in tables[2:] + tables[:1]:
        lead(table)
        time.sleep(0.4)
    send(second)
    return [table for table in tables if c.rows(table, "?where=id.eq.2")]


def case():
    c = Cluster("--nodes 1", epoch_length="250ms")
    control = tables_with_the_record(c, "vans", 10)
    assert control == ["vans_1"], f"after fewer moves, the record is in {control}"
    got = tables_with_the_record(c, "scans", 17)
    expect(got == ["scans_1"], f"the record is in {got}")


harness.main(case)
