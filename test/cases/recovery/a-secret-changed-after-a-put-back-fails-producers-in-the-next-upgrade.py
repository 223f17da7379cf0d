"""docs/reference/kafka.md: "a producer can come back after any time".

One node tries 4b71e2c3, which stores the producers' key, and 143dcc3b is put back. The secret is then changed, and a producer starts afterwards.
After the next upgrade new nodes use the stored key of the former secret, and refuse that producer's id. With CONTROL=1 there is no first try."""
import os

from _durability_parts import stop
from _ingest_kafka import Connection, batch
from _known_builds import build, migrate, restart
from harness import Cluster, expect, main


def case():
    tried, old = build("4b71e2c3"), build("143dcc3b")
    c = Cluster("--nodes 2")
    c.create("scans", id="long")
    c.token = c.new_token("depot", "write")
    if not os.environ.get("CONTROL"):
        assert restart(c, "node-1", tried) and restart(c, "node-1", old)
    stop(c), stop(c, *c.names("store"), *c.names("catalog"))
    secret = os.urandom(32).hex()
    for part in c.parts.values():
        part["env"] = [entry for entry in part["env"] if not entry.startswith("TURNTABLE_SECRET=")] + [f"TURNTABLE_SECRET={secret}"]
    c.start(*c.parts)
    assert c.await_ready()

    producer = Connection(c).new_id()
    landed = batch([{"id": 1}], producer, 0, 0)
    assert Connection(c).deliver("scans", landed) == 0
    assert migrate(c)
    codes = [Connection(c).deliver("scans", records) for records in (landed, batch([{"id": 2}], producer, 0, 1))]
    ids = [row["id"] for row in c.rows("scans")]
    expect(codes == [0, 0] and ids == [1, 2], f"after the upgrade the repeat of a landed batch got the code {codes[0]}, and the next batch {codes[1]}. The table has {ids}")


main(case)
