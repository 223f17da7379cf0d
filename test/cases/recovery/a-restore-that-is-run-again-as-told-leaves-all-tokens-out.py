# takes: 40
"""docs/recovery.md: `restore --failed-at 25m` names a loss, and says to run it again with --accept-loss, "which keeps everything else".
By then the same flag means a later time. The store seems to end before the failure, and the second run leaves out all tokens, of which the first said nothing.

The operator does what the refusal says. With CONTROL=1 the flag is a time from the start."""
import os
import re
import time

from _durability_parts import get, keys, lose, lose_catalog, must, start, tool, write
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("scans")
    token = c.new_token("depot", "read")
    c.append("scans", [{"id": 1, "val": "to be lost"}]).ok()
    write(c, "scans", 2)
    time.sleep(3)
    failed = time.time()
    c.kill(*c.nodes)
    lose_catalog(c)
    for key in keys(c, "packs/"):
        if b"to be lost" in get(c, key):
            lose(c, key)

    when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(failed)) if os.environ.get("CONTROL") else f"{time.time() - failed + 10:.0f}s"
    refused = tool(c, "restore", "--failed-at", when)
    assert "--accept-loss" in refused.said and "token" not in refused.said, refused.said
    time.sleep(25)  # in which the operator reads that
    told = re.search(r"--failed-at (\d{4}-\S+Z)", refused.said)
    done = must(tool(c, "restore", "--failed-at", told[1] if told else when, "--accept-loss"))
    start(c)
    status = c.call("GET", "/v1/tables/scans/rows", token=token).status
    expect(status == 200, f"a token gets {status} after a restore on the cluster's own store: {done.said}")


main(case)
