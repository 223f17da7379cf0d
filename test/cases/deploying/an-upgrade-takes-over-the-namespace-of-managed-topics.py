# needs: kafka
"""docs/operating.md: an upgrade changes nothing for clients. The last release allowed any name in the namespace turntable_kafka.
Such a table was taken for a managed topic's: writes got 403, it could not be renamed, and Kafka's records filled none of its columns."""
import harness
from _kafka_clients import producer, send
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main, wait_until

TABLE = "turntable_kafka.scans"


def check(c: Cluster, n: int) -> None:
    written = c.append(TABLE, [{"id": n}])
    expect(written.status == 200, f"a write has got {written.status}: {written.text}")
    send(producer(c), TABLE, [{"id": n + 1}])
    send(producer(c), "scans-v1", [{"id": n + 2}])
    expect((ids := [row["id"] for row in c.rows(TABLE)]) == list(range(n + 3)), f"the table has {ids}")


def case() -> None:
    build("4b71e2c3")
    c = Cluster("--nodes 1")
    c.create(TABLE)
    c.call("PUT", "/v1/topics/scans-v1", {"table": TABLE}).ok()
    check(c, 0)
    harness.BINARY = THIS
    assert restart(c, c.nodes[0], THIS)
    check(c, 3)
    assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 30)
    check(c, 6)
    for words in ("add-column", TABLE, "grams:int"), ("rename", TABLE, "turntable_kafka.parcels"):
        expect((done := c.cli(*words)).returncode == 0, f"{words[0]} says {done.stderr}")


main(case)
