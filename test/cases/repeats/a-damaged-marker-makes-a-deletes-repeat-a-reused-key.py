"""A repeat of a delete under its key gets the first answer (T12), and every byte from the store is checked before it is used (R19, docs/reference/internals.md).

A delete's marker has no checksum. If one bit of it is flipped on its way from a store that gives none, the repeat gets 422 with `not_written`, although the rows are gone.

With CONTROL=1 no bit is flipped."""
import os

import harness
from _core_damage import ForeignStore
from harness import Cluster, expect


def case():
    c = Cluster("--nodes 1")
    store = ForeignStore(c)
    c.create("scans")
    c.append("scans", [{"id": 1}, {"id": 2}]).ok()
    delete = lambda: c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.1", headers={"Idempotency-Key": "once"})
    first = delete().ok().json()
    if not os.environ.get("CONTROL"):
        store.flip_once("tables/1/deletes/")
    again = delete()
    expect(again.status >= 500 or again.status == 200 and again.json()["version"] == first["version"], f"the delete has landed in version {first['version']}, and its repeat gets {again.text}")


harness.main(case)
