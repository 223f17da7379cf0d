"""No key leaves a keyed table without a change that says so, and a consumer's copy equals the table (Y17, Y18). Damaged bytes only fail the reads that need them (R19).

A delete with remove_keys=true does without tombstones if it can't read its rows, so that a damaged version can be given up (K23). But the user has not asked
to give anything up, and every object here is sound: only the store's answers are damaged from a node's start until the delete. It gets 200, and consumers keep its keys.

With CONTROL=1 no answer is damaged."""
import json
import os

import harness
from _core_damage import ForeignStore
from _durability_parts import start, stop
from _record_ledger_wire import Wire
from harness import Cluster, expect


def case():
    c = Cluster("--nodes 1")
    store = ForeignStore(c)
    c.call("PUT", "/v1/tables/parcels", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()
    c.append("parcels", [{"id": 1}]).ok()
    version = c.append("parcels", [{"id": 2}, {"id": 3}]).ok().json()["version"]
    copy, offsets = set(), dict.fromkeys(range(16), 0)

    def consume():
        wire = Wire(c, c.nodes[0], timeout=20)
        for _ in range(3):
            for partition, answer in wire.fetch("parcels", offsets, wait=500).items():
                assert not answer["code"]
                offsets[partition] = answer["next"]
                for record in answer["records"]:
                    row = next(json.loads(field) for field in reversed(record) if isinstance(field, str) and field.startswith("{"))
                    (copy.discard if row.get("_turntable_deleted") else copy.add)(row["id"])
    consume()
    assert copy == {1, 2, 3}, copy
    stop(c)  # which empties its caches
    sound = store.alter
    if not os.environ.get("CONTROL"):
        store.alter = lambda path, body: body[:-1] + bytes([body[-1] ^ 1]) if body and ("/packs/" in path or "/data/" in path) and "?" not in path else body
    start(c)
    delete = lambda: c.call("DELETE", f"/v1/tables/parcels/rows?where=_turntable_version.eq.{version}&remove_keys=true", headers={"Idempotency-Key": "undo"})
    print(delete())
    store.alter = sound
    delete().ok()
    consume()
    table = {row["id"] for row in c.rows("parcels")}
    expect(copy == table, f"the table has the keys {table}, and a consumer that is up to date has {copy}, with no error")


harness.main(case)
