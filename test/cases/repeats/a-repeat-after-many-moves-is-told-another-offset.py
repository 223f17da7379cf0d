"""A repeat of a Kafka batch "is told what its first attempt was told, or a negative offset" (docs/reference/kafka.md). If its topic's names have had many tables,
as after weeks of daily swaps, six or seven moves of the topic are enough for it to be told a third thing. The batch does not land again.
Short epochs only set the earlier tables apart in time."""
import struct
import time

import harness
from _ingest_kafka import RETRIED, _string, batch
from _kafka_wire import Wire
from harness import Cluster, expect


def told(c, name, earlier_tables):
    topic, wire = f"depot-{name}", Wire(c)
    lead = lambda table: c.call("PUT", f"/v1/topics/{topic}", {"table": table}).ok()
    for _ in range(earlier_tables):
        c.create(name)
        c.call("DELETE", f"/v1/tables/{name}").ok()
    time.sleep(1)
    c.create(name), c.create(f"{name}_trial")
    lead(name)
    data = batch([{"id": 1}], wire.new_id(), 0, 0)

    def send():
        answer = wire.ask(0, 3, struct.pack(">hhii", -1, -1, 9000, 1) + _string(topic) + struct.pack(">iii", 1, 0, len(data)) + data)
        code, offset = struct.unpack_from(">hq", answer, 14 + len(topic))
        return code not in RETRIED and (code, offset)
    answers = [harness.wait_until(send, 10)]
    for table in [f"{name}_trial", name] * 5:
        lead(table)
        answers.append(harness.wait_until(send, 10))
    assert len(c.rows(name)) == 1 and not c.rows(f"{name}_trial") and all(code == 0 for code, _ in answers), answers
    return [offset for _, offset in answers]


def case():
    c = Cluster("--nodes 1", epoch_length="250ms")
    control = told(c, "vans", 0)
    assert len(set(control)) == 1, f"the control was told {control}"
    first, *repeats = told(c, "scans", 20)
    expect(all(offset == first or offset < 0 for offset in repeats), f"the batch was told {first}, and its repeats after each move {repeats}")


harness.main(case)
