"""docs/reference/kafka.md: "a producer can come back after any time".

4b71e2c3 stores the producers' key. 143dcc3b is put back with a new secret, and gives out a producer id.
The only node is then stopped and upgraded, so the view does not show that the stored key is out of use."""
import os

from _durability_parts import stop
from _ingest_kafka import Connection, batch
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main


def case():
    tried, old = build("4b71e2c3"), build("143dcc3b")
    c = Cluster("--nodes 1")
    c.create("scans", id="long")
    c.token = c.new_token("depot", "write")
    assert restart(c, "node-1", tried) and restart(c, "node-1", old)
    stop(c), stop(c, "store", *c.names("catalog"))
    setting = f"TURNTABLE_SECRET={os.urandom(32).hex()}"
    for part in c.parts.values():
        part["env"] = [setting if entry.startswith("TURNTABLE_SECRET=") else entry for entry in part["env"]]
    c.start(*c.parts)
    assert c.await_ready()
    producer = Connection(c).new_id()
    stop(c)
    assert restart(c, "node-1", THIS)
    code = Connection(c).deliver("scans", batch([{"id": 1}], producer, 0, 0))
    expect(code == 0, f"after the upgrade a producer's batch got the code {code}")


main(case)
