# takes: 50
"""A published snapshot stays for `keep` (E21), whichever one other object is damaged.

One bit of a published table's state rots on the bundled store's disk. A node that then starts took the table for unpublished, and garbage collection
deleted all its snapshots, although they were sound. Short epochs only bring that sooner."""
import json

import harness
from _durability_parts import get, keys, rot, s3, start, stop
from harness import Cluster, expect, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="250ms")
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
    states = [key for key in keys(c, "tables/1/") if key.endswith(".state.json")]
    state = max(states, key=lambda key: [int(n) for n in key.rpartition("/")[2].split("-")[:2]])
    rot(c, state)
    assert s3(c, "GET", f"/turntable/{state}")[0] != 200
    start(c)
    for id in range(5, 8):
        publish(id)
    gone = lambda: [s for s in before if s3(c, "HEAD", "/turntable/" + s["manifest-list"].partition("turntable/")[2])[0] == 404]
    wait_until(gone, 35, 1)
    listed = {s["snapshot-id"] for s in snapshots()}
    unlisted = [s for s in before if s["snapshot-id"] not in listed]
    expect(not unlisted and not gone(), f"after {state} has rotted, {len(unlisted)} of the {len(before)} snapshots that were to stay for a day are no longer listed, and {len(gone())} are deleted")


harness.main(case)
