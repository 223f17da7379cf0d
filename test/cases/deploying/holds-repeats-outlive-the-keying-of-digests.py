"""Promise 1, while a cluster of 4b71e2c3 is upgraded, begins to key its digests, and gets a new secret. After each step it takes a new write
by key, by sequence and by stream. Each earlier one is then repeated through both nodes, and so is another body under its name."""
import os

from _durability_parts import await_checkpoint, stop
from _ingest_kafka import Connection, batch
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main, wait_until

INVALID_RECORD = 87


def case() -> None:
    build("4b71e2c3")
    c = Cluster("--nodes 2", epoch_length="3s")
    c.create("t")
    c.token = c.new_token("operator", "admin")
    producer, batches = Connection(c).new_id(), list[bytes]()

    def send(n: int, node: int, val: str) -> list[object]:
        names = [{"Idempotency-Key": f"key-{n}"}, {"Turntable-Producer": "desk", "Turntable-Sequence": str(n + 1)}]
        replies = [c.append("t", [{"id": 3 * n + i, "val": val}], headers=name, node=node) for i, name in enumerate(names)]
        records = batches[n] if val == "first" else batch([{"id": 3 * n + 2, "val": val}], producer, 0, n)
        return [*((reply.status, reply.json().get("duplicate")) for reply in replies), Connection(c, node).deliver("t", records, 50)]

    def check(step: str) -> None:
        n = len(batches)
        batches.append(batch([{"id": 3 * n + 2, "val": "first"}], producer, 0, n))
        assert send(n, n % 2, "first") == [(200, False), (200, False), 0]
        for earlier in range(n + 1):
            for node in 0, 1:
                got = send(earlier, node, "first"), send(earlier, node, "other")
                expect(got == ([(200, True), (200, True), 0], [(422, None), (422, None), INVALID_RECORD]), f"{step}, the writes of step {earlier} get {got}")
        expect([row["id"] for row in c.rows("t")] == list(range(3 * n + 3)), f"{step}, the table has other rows")

    check("at first")
    for name in c.nodes:
        assert restart(c, name, THIS) and c.await_ready()
        check(f"once {name} is upgraded")
    assert wait_until(lambda: c.cli("finish-upgrade", "--url", c.url(), "--token", c.token).returncode == 0, 30)
    check("once the upgrade is finished")
    await_checkpoint(c, "t", 60)
    check("after a checkpoint")

    stop(c)
    stop(c, *c.names("store"), *c.names("catalog"))
    secret = os.urandom(32).hex()
    for part in c.parts.values():
        part["env"] = [entry for entry in part["env"] if not entry.startswith("TURNTABLE_SECRET=")] + [f"TURNTABLE_SECRET={secret}"]
    c.start(*c.parts)
    assert c.await_ready()
    check("with a new secret")


main(case)
