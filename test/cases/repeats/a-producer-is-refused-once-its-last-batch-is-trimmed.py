# needs: kafka
"""docs/reference/kafka.md: "a producer can come back after any time", and after a former table's erasure it is refused only "if that producer has sent nothing to the partition since".
A topic moves once, and kafkajs writes to the new table long afterwards. The old table is erased, and retention trims that batch's version from the history.
The producer's new records must then land, even if the table has been altered. The control's has not. Short epochs only bring the erasure on."""
import json
import time

from _ingest_kafka import Kafkajs
from _record_kafka import ago
from harness import Cluster, expect, main, wait_until


def before_erasure(c, kind):
    topic, old, new = f"depot-{kind}", f"{kind}_old", kind
    for name in old, new:
        c.create(name, id="long", note="string", at="timestamptz")
    if kind == "altered":
        c.call("PATCH", f"/v1/tables/{new}/columns/note", {"name": "remark"}).ok()
    c.call("PUT", f"/v1/topics/{topic}", {"table": old}).ok()
    producer = Kafkajs(c, topic)

    def send(id):
        producer.process.stdin.write(json.dumps([{"partition": 0, "value": json.dumps({"id": id, "at": ago(40)})}]) + "\n")
        producer.sends += 1
        return producer.finish()

    assert not send(1)
    c.call("PUT", f"/v1/topics/{topic}", {"table": new}).ok()
    c.call("DELETE", f"/v1/tables/{old}").ok()
    time.sleep(3)  # twelve epochs
    assert not send(2) and [row["id"] for row in c.rows(new)] == [2]
    version = c.versions(new)[-1]["version"]
    c.call("PATCH", f"/v1/tables/{new}", {"retention": {"column": "at", "keep": "30s"}}).ok()
    return send, lambda: c.append(new, [{"id": 0, "at": ago(40)}]).ok() and c.versions(new)[0]["version"] > version


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="30s")
    sends, trimmed = zip(*(before_erasure(c, kind) for kind in ("control", "altered")))
    assert wait_until(lambda: sum(bool(one()) for one in trimmed) == len(trimmed) and not c.call("GET", "/v1/tables?dropped=true").ok().json()["tables"], 120, 0.5)
    c.kill(c.nodes[0])  # Any new connection would do.
    c.start(c.nodes[0])
    assert c.await_ready()
    control, altered = ([send(3), send(4)] for send in sends)
    assert not any(control), control
    expect(not any(altered), f"two new records got {altered}")


main(case)
