# takes: 50
"""A published snapshot stays for `keep` (E21). Damaged bytes are fetched three times in all, and then only fail the read (R19, docs/reference/internals.md).

A node that has just started reads a published table's state once. If one bit of that answer is flipped on its way, it takes the table for unpublished. The next
snapshot has no predecessors, and garbage collection deletes them all, although every object in the store is sound. Short epochs only bring that sooner.

With CONTROL=1 no bit is flipped."""
import json
import os

import harness
from _core_damage import ForeignStore
from _durability_parts import get, keys, s3, start, stop
from harness import Cluster, expect, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="250ms")
    store = ForeignStore(c)
    c.create("scans")
    assert not (done := c.cli("publish", "scans", "--every", "1s", "--keep", "24h")).returncode, done.stderr

    def snapshots():
        hint = [key for key in keys(c, "tables/1/") if key.endswith("version-hint.text")]
        return json.loads(get(c, hint[0].replace("version-hint.text", f"v{int(get(c, hint[0]))}.metadata.json")))["snapshots"] if hint else []

    def publish(id):
        version = c.append("scans", [{"id": id}]).ok().json()["version"]
        assert wait_until(lambda: any(s["sequence-number"] >= version for s in snapshots()), 30, 0.3)
    for id in range(5):
        publish(id)
    stop(c)
    before = snapshots()
    if not os.environ.get("CONTROL"):
        store.flip_once(r"tables/1/iceberg/.*state")
    start(c)
    for id in range(5, 8):
        publish(id)
    assert store.flipped or os.environ.get("CONTROL")
    gone = lambda: [s for s in before if s3(c, "HEAD", "/turntable/" + s["manifest-list"].partition("turntable/")[2])[0] == 404]
    wait_until(gone, 35, 1)
    listed = {s["snapshot-id"] for s in snapshots()}
    unlisted = [s for s in before if s["snapshot-id"] not in listed]
    expect(not unlisted and not gone(), f"after one damaged answer for {store.flipped}, {len(unlisted)} of the {len(before)} snapshots that were to stay for a day are no longer listed, and {len(gone())} are deleted")


harness.main(case)
