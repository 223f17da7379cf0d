# needs: kafka
"""docs/reference/kafka.md: after a former table's erasure, a batch fails with `INVALID_RECORD` only "if that producer has sent nothing to the partition since".
kafkajs has written to its topic's new table, and the old one is erased. Its new records are refused
(a) if the topic has moved once more, or (b) if another topic has left the new table. The control does neither. Short epochs only bring the erasure on."""
from concurrent.futures import ThreadPoolExecutor

from _ingest_kafka import Kafkajs
from harness import Cluster, expect, main, wait_until


def before_erasure(c, kind):
    topic, (old, new, third) = f"depot-{kind}", (f"{kind}_{n}" for n in range(3))
    lead = lambda topic, name: c.call("PUT", f"/v1/topics/{topic}", {"table": name}).ok()
    for name in old, new, third:
        c.create(name)
    lead(topic, old)
    lead(f"trial-{kind}", new)
    producer = Kafkajs(c, topic)
    send = lambda id: producer.begin([id], partition=0) or producer.finish()
    assert not send(1)
    lead(topic, new)
    assert not send(2) and [row["id"] for row in c.rows(new)] == [2]
    if kind == "moved":
        lead(topic, third)
    elif kind == "left":
        c.call("DELETE", f"/v1/topics/trial-{kind}").ok()
    c.call("DELETE", f"/v1/tables/{old}").ok()
    return send


def case():
    c = Cluster("--nodes 1", epoch_length="500ms", erase_within="60s")
    sends = [before_erasure(c, kind) for kind in ("control", "moved", "left")]
    assert wait_until(lambda: not c.call("GET", "/v1/tables?dropped=true").ok().json()["tables"], 150, 0.5)
    c.kill(c.nodes[0])  # Any new connection would do.
    c.start(c.nodes[0])
    assert c.await_ready()
    with ThreadPoolExecutor(3) as pool:
        control, moved, left = pool.map(lambda send: [send(3), send(4)], sends)
    assert not any(control), control
    expect(not any(moved + left), f"two new records got {moved} after a second move, and {left} after another topic had left")


main(case)
