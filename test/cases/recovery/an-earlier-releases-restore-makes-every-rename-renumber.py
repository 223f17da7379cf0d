"""docs/reference/kafka.md: "alterations and a restore that lost nothing change no offset".

143dcc3b restores a cluster, and names no loss. The cluster is upgraded. A table that is created only afterwards is renamed to names that were never used,
twice, and its topic is led after it. Each time all its records get new offsets, so its groups get them again. With CONTROL=1 there is no restore.
With LOSS=1 this release makes the restore instead, and has to accept a doubt about the store's age."""
import os
import time

import _durability_parts
from _durability_parts import lose_catalog, must, start, stop, tool, write
from _kafka_wire import Wire
from _known_builds import build, migrate
from harness import Cluster, expect, main, wait_until

LOSS = os.environ.get("LOSS")


def case():
    if not LOSS:
        _durability_parts.BINARY = build("143dcc3b")
    c = Cluster("--nodes 1", epoch_length="1s")
    c.create("unrelated")
    stop(c)
    if not os.environ.get("CONTROL"):
        lose_catalog(c)
        time.sleep(13 if LOSS else 0)
        must(tool(c, "restore", *(["--failed-at", "0s", "--accept-loss"] if LOSS else [])))
    start(c)
    assert migrate(c)
    assert wait_until(lambda: c.call("POST", "/v1/cluster/finish-upgrade").status == 200, 30)

    c.create("scans")
    write(c, "scans", 1)
    c.call("PUT", "/v1/topics/scans-v1", {"table": "scans"}).ok()
    offsets = lambda: [record[0] for answer in Wire(c).fetch("scans-v1", {p: max(end[2] - 1, 0) for p, end in Wire(c).offsets("scans-v1", -1).items()}).values() for record in answer[2]]
    seen = [wait_until(offsets, 10)]
    for old, new in ("scans", "second"), ("second", "third"):
        time.sleep(4)  # for another epoch
        c.call("PATCH", f"/v1/tables/{old}", {"name": new}).ok()
        c.call("PUT", "/v1/topics/scans-v1", {"table": new}).ok()
        seen.append(wait_until(offsets, 10))
    assert all(seen), seen
    expect(seen[0] == seen[1] == seen[2], f"the one record of a table that is newer than the restore has had the offsets {seen}")


main(case)
