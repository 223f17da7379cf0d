"""docs/recovery.md: if the store is down, "bring it back, and writes resume". docs/guarantees.md: a node that has lost the store takes writes again unaided.

The store gives no answers for 8 s, beginning as a keyed table's new owner asks for the digests of its removed keys. Nothing is lost or damaged.
The node panics. With CONTROL=1 the outage begins just after that request."""
import os
import re
import time

from _durability_parts import SHORT, Proxy, start, stop
from _operator_parts import remove_half
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT)
    digests = remove_half(c, "parcels")
    stop(c)
    began = []

    def begin(request):
        if digests in request.path and not began:
            began.append(time.monotonic())

    def hang(request):
        if not os.environ.get("CONTROL"):
            begin(request)
        if began and time.monotonic() < began[0] + 8:
            time.sleep(began[0] + 8 - time.monotonic())

    Proxy(c, before=hang, after=begin)
    start(c, ready=False)
    assert wait_until(lambda: began, 30), "the digests were never read"
    time.sleep(10)
    expect(c.is_running("node-1"), f"the node has ended: {re.findall('(?m)^panic: .*', c.log('node-1'))}")
    expect(c.await_ready() and len(c.rows("parcels")) == 500, "the node does not come back")


main(case)
