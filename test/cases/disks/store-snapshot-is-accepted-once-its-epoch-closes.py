"""P1, P11 and P84. The store restarts on a snapshot of a moment ago, which lacks acknowledged writes, and no operator comes at once.
It must stay refused however many epochs pass, and the right disk must then have every write. EPOCH=30s plays it with the default epochs."""
from _durability_parts import *
from harness import *

EPOCH = int(os.environ.get("EPOCH", "2s").rstrip("s"))


def case():
    c = Cluster(epoch_length=f"{EPOCH}s")
    c.create("t")
    c.create("other")
    write(c, "t", 0, pad=80_000)
    before = keys(c, "rollback-markers/")[-1]
    assert wait_until(lambda: keys(c, "rollback-markers/")[-1] != before, 30, 0.01)
    time.sleep(0.1)
    copy_disk(c, "store", "snapshot")
    write(c, "t", 1, 2, 3, pad=80_000)
    swap_disk(c, "store", "right", "snapshot")
    began = time.monotonic()
    taken = wait_until(lambda: c.append("other", [{"id": 4, "val": os.urandom(40_000).hex()}], key="late", timeout=2).status == 200, 6 * EPOCH)
    waited = time.monotonic() - began
    time.sleep(3)
    swap_disk(c, "store", "snapshot", "right")
    time.sleep(3)  # for the nodes to look at it
    back = c.await_ready(seconds=12)
    expect(not taken and back, f"the snapshot {'took a write after' if taken else 'refused writes for'} {waited:.0f} s, and the right disk is {'accepted' if back else 'refused'}")


main(case)
