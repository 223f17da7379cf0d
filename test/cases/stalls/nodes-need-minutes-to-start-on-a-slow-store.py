# takes: 220
"""docs/reference/stores.md: "writes, reads and maintenance go on as slowly as the store". Each request to the store takes 6 s, and a write about 12.
Both nodes are killed and started at once. A write must land within 180 s, which is 30 requests in a row. With CONTROL=1 no node is killed."""
import os
import time

from _durability_parts import write
from _store_proxy import Proxy
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 2")
    proxy = Proxy(c)
    c.create("t")
    write(c, "t", *range(30))
    proxy.on_request = lambda request: time.sleep(6)
    assert wait_until(lambda: c.append("t", [{"id": 30}], key="slow").status == 200, 60, 1), "running nodes take no write"
    if not os.environ.get("CONTROL"):
        c.kill(*c.nodes)
        c.start(*c.nodes)
    began = time.monotonic()
    while (reply := c.append("t", [{"id": 31}], key="after")).status != 200 and time.monotonic() - began < 180:
        time.sleep(1)
    print(*[line for line in c.log(c.nodes[0]).splitlines() if "waiting for" in line], sep="\n")
    expect(reply.status == 200, f"180 s after the restart a write still gets {reply.status} {reply.text}")
    return f"a write landed after {time.monotonic() - began:.0f} s"


main(case)
