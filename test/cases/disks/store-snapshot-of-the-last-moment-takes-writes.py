"""Nothing old takes a write. The store dies just after a snapshot of its disk, before the next rollback marker is recorded, and restarts on that snapshot.
It lacks acknowledged writes, so it should be refused, and the right disk should work when it is put back."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster()
    c.create("t")
    write(c, "t", 0, pad=80_000)
    before = keys(c, "rollback-markers/")[-1]
    assert wait_until(lambda: keys(c, "rollback-markers/")[-1] != before, 30, 0.01)
    time.sleep(0.1)
    copy_disk(c, "store", "snapshot")
    write(c, "t", 1, 2, 3, pad=80_000)
    swap_disk(c, "store", "right", "snapshot")
    taken = wait_until(lambda: c.append("t", [{"id": 4, "val": os.urandom(40_000).hex()}], key="late", timeout=2).status == 200, 8)
    time.sleep(3)
    swap_disk(c, "store", "snapshot", "right")
    time.sleep(3)  # for the nodes to look at it
    back = c.await_ready(seconds=12)
    expect(not taken and back, f"the snapshot {'took' if taken else 'refused'} a write, and the right disk is {'accepted' if back else 'refused'}")


main(case)
