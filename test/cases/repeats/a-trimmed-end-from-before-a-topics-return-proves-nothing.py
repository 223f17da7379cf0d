# needs: kafka
"""A batch that may be in an erased table "fails with `INVALID_RECORD`" (docs/reference/kafka.md). A topic goes from A to B and back, and in one variant on to C.
B is erased, and retention trims the producer's batch from A's history. A repeat of B's batch must still not land. Short epochs only bring the erasure on."""
from _ingest_kafka import batch
from _kafka_wire import Wire
from _record_kafka import ago
from harness import Cluster, expect, main, wait_until


def before_erasure(c, kind):
    topic, (first, second, third) = f"depot-{kind}", (f"{kind}_{n}" for n in range(3))
    lead = lambda name: c.call("PUT", f"/v1/topics/{topic}", {"table": name}).ok()
    for name in first, second, third:
        c.create(name, id="long", at="timestamptz")
    producer = Wire(c).new_id()
    lead(first)
    assert Wire(c).deliver(topic, batch([{"id": 1, "at": ago(40)}], producer, 0, 0)) == 0
    version = c.versions(first)[-1]["version"]
    lead(second)
    repeated = batch([{"id": 2}], producer, 0, 1)
    assert Wire(c).deliver(topic, repeated) == 0
    lead(first)
    if kind == "onward":
        lead(third)
    c.call("DELETE", f"/v1/tables/{second}").ok()
    c.call("PATCH", f"/v1/tables/{first}", {"retention": {"column": "at", "keep": "30s"}}).ok()
    return lambda: Wire(c).deliver(topic, repeated), lambda: c.append(first, [{"id": 0, "at": ago(40)}]).ok() and c.versions(first)[0]["version"] > version


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="30s")
    repeats, trimmed = zip(*(before_erasure(c, kind) for kind in ("back", "onward")))
    assert wait_until(lambda: sum(bool(one()) for one in trimmed) == len(trimmed) and not c.call("GET", "/v1/tables?dropped=true").ok().json()["tables"], 120, 0.5)
    codes = [repeat() for repeat in repeats]
    expect(codes == [87, 87], f"the repeats got {codes}")


main(case)
