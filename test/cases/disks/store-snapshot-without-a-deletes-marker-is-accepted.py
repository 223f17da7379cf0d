"""P40 and P84. In a cluster with pack stores, the main store restarts on a snapshot of a moment ago, which lacks only the marker of an acknowledged delete.
The delete's repeat must get the first answer, or be told to wait. It must not hear that its key was used for another delete, and that nothing was written."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--pack-stores 3")
    c.create("t")
    write(c, "t", 1)
    delete = lambda: c.call("DELETE", "/v1/tables/t/rows?where=id.ge.1", headers={"Idempotency-Key": "once"}, timeout=5)
    before = keys(c, "rollback-markers/")[-1]
    assert wait_until(lambda: keys(c, "rollback-markers/")[-1] != before, 30, 0.01)
    time.sleep(0.1)
    copy_disk(c, "store", "snapshot")
    delete().ok()
    write(c, "t", 2)
    swap_disk(c, "store", "right", "snapshot")
    assert await_store(c)
    for _ in range(4):
        reply = delete()
        expect(not 400 <= reply.status < 429, f"the repeat got {reply.status} {reply.text}")
        time.sleep(0.5)


main(case)
