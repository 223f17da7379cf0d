# takes: 80
"""docs/reference/iceberg.md: "`--erase-within` holds for published snapshots too." By the deadline, deleted values are in no object.

One bit rots in the manifest of the newest base, of either chain, of a table that rests and is published once an hour. Garbage collection
then deleted nothing of that table until its next publication. CONTROL=1 leaves the damage out."""
import json
import os
import time

from _durability_parts import get, keys, rot, s3
from harness import Cluster, expect, main, wait_until

DEADLINE, SECRET = 50, "a-value-that-must-be-erased"
STATES = {1: "-published.state.json", 2: "-lasting.metadata.json"}  # by the tables' ids


def case():
    c = Cluster("--nodes 2", epoch_length="250ms", erase_within=f"{DEADLINE}s")

    def holding(id):
        return [key for key in keys(c, f"tables/{id}/") if SECRET.encode() in s3(c, "GET", f"/turntable/{key}")[1]]

    def newest(id):
        states = [key for key in keys(c, f"tables/{id}/") if key.endswith(STATES[id])]
        return states and json.loads(get(c, max(states, key=lambda key: int(key.rpartition("/")[2].partition("-")[0]))))["turntable"]

    def erased_base(id):
        base = [s for s in newest(id)["snapshots"] if "base" in s][-1]
        return base["stem"] if base["added"]["rows"] == 1 else None

    for id in STATES:
        c.create(f"t{id}")
        c.append(f"t{id}", [{"id": 1, "val": SECRET}, {"id": 2, "val": "kept"}]).ok()
        c.call("PATCH", f"/v1/tables/t{id}", {"publish": {"every": "1h", "keep": "24h"}}).ok()
    assert wait_until(lambda: all(newest(id) and holding(id) for id in STATES), 30)
    for id in STATES:
        c.call("DELETE", f"/v1/tables/t{id}/rows?where=id.eq.1").ok()
    deleted = time.monotonic()
    assert wait_until(lambda: all(map(erased_base, STATES)), DEADLINE, 0.3)
    for id in [] if os.environ.get("CONTROL") else STATES:
        rot(c, manifest := erased_base(id) + ".manifest.avro")
        assert s3(c, "GET", f"/turntable/{manifest}")[0] != 200
    wait_until(lambda: not any(map(holding, STATES)), deleted + DEADLINE + 25 - time.monotonic(), 1)
    left = [key for id in STATES for key in holding(id)]
    expect(not left, f"{time.monotonic() - deleted:.0f} s after the delete, with --erase-within {DEADLINE}s, the value is in {left}")
    for id in STATES:
        expect([row["id"] for row in c.rows(f"t{id}")] == [2], "the other row has gone")


main(case)
