"""A fetch, "and the end that it reports, have every record that was acknowledged before it" (docs/reference/kafka.md). That fails for up to a second
after an evolving topic has moved away from a name that has no table. Other nodes go by their old copy of the topic, and call the partition empty."""
import struct

import harness
from _ingest_kafka import _string, batch
from _kafka_wire import Wire
from harness import Cluster, expect


def after_a_move(c, name, drops):
    """Returns the offset of an acknowledged record, and what another node then gives: the number of records, their end, and the partition's end."""
    topic, old, new = f"depot-{name}", f"{name}_v1", f"{name}_v2"
    c.create(old), c.create(new)
    c.call("PUT", f"/v1/topics/{topic}", {"table": old, "evolve": True}).ok()
    if drops:
        c.call("DELETE", f"/v1/tables/{old}").ok()
    producer, consumer, data = Wire(c, 0), Wire(c, 1), batch([{"id": 1}])
    assert harness.wait_until(lambda: consumer.fetch(topic, {0: 0}, wait=1)[0][0] == 0, 10)
    c.call("PUT", f"/v1/topics/{topic}", {"table": new, "evolve": True}).ok()
    answer = producer.ask(0, 3, struct.pack(">hhii", -1, -1, 9000, 1) + _string(topic) + struct.pack(">iii", 1, 0, len(data)) + data)
    code, told = struct.unpack_from(">hq", answer, 14 + len(topic))
    assert code == 0, code
    code, high, records, _ = harness.wait_until(lambda: (got := consumer.fetch(topic, {0: 0}, wait=1)[0])[0] == 0 and got, 10, 0)
    return told, len(records), high, consumer.offsets(topic, -1, [0])[0][2]


def case():
    c = Cluster("--nodes 2")
    for attempt in range(5):
        told, *got = after_a_move(c, f"vans{attempt}", drops=False)
        assert got == [1, told + 1, told + 1], f"the control got {got} after the offset {told}"
    for attempt in range(5):
        told, *got = after_a_move(c, f"scans{attempt}", drops=True)
        expect(got == [1, told + 1, told + 1], f"after a record was acknowledged at {told}, another node gave {got[0]} records, and the ends {got[1:]}")


harness.main(case)
