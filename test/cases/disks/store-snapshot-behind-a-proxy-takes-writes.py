"""Nothing old takes a write. docs/recovery.md admits this gap. The store restarts on a snapshot from after the last rollback marker,
behind a proxy that keeps its connections to the node, which therefore sees no restart."""
from _durability_parts import *
from harness import *


def case():
    c, up = Cluster("--nodes 1"), threading.Event()
    up.set()
    c.create("t")
    stop(c)
    Proxy(c, lambda _: up.wait(10))
    start(c)
    before = keys(c, "spare-markers/")[-1]
    assert wait_until(lambda: keys(c, "spare-markers/")[-1] != before, 30, 0.01)
    time.sleep(0.1)
    copy_disk(c, "store", "snapshot")
    write(c, "t", 1)
    up.clear()
    time.sleep(0.05)
    swap_disk(c, "store", "right", "snapshot")
    assert await_store(c)
    up.set()
    taken = wait_until(lambda: c.append("t", [{"id": 2}], key="late", timeout=2).status == 200, 4)
    expect(not taken, "the snapshot lacks an acknowledged write, and took another")


main(case)
