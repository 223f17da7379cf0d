# takes: 990
# seconds: 1400
"""docs/tables.md: expiry is held only if the clocks jump or the cluster stops, for over a tenth of `keep` and 15 minutes.

A rule is set under 08d015a, and the cluster runs for a quarter of an hour. It is upgraded with a stop of seconds. Expiry is then held, until someone sets
the rule again. No step of the upgrade says so. With CONTROL=1 the earlier release is 52f489f5, which stores the length of its epochs."""
import os
import time

from _known_builds import build, migrate
from harness import Cluster, expect, main, wait_until


def case():
    build("52f489f5" if os.environ.get("CONTROL") else "08d015a")
    c = Cluster()
    c.create("pings", at="timestamptz")
    c.call("PATCH", "/v1/tables/pings", {"retention": {"column": "at", "keep": "2h"}}).ok()
    time.sleep(903)
    stopped = time.monotonic()
    assert migrate(c)
    stopped = time.monotonic() - stopped
    held = wait_until(lambda: c.call("GET", "/v1/tables/pings").ok().json().get("expiry_held"), 70)
    said = [line for node in c.nodes for line in c.log(node).splitlines() if "clocks have jumped" in line][:1]
    expect(not held, f"after an upgrade that took {stopped:.0f} s, expiry is held: {said}")


main(case)
