"""P11, P12 and P84. In a cluster with pack stores, the main store restarts on a snapshot of a moment ago, which lacks a checkpoint's files.
It must be refused, so that the right disk still works. The short epochs only bring the checkpoint sooner."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--pack-stores 3", epoch_length=SHORT)
    c.create("t")
    c.create("other")
    marker = lambda: keys(c, "rollback-markers/")[-1]
    for written in range(1, 6):  # until the checkpoint comes before the next marker
        before = marker()
        assert wait_until(lambda: marker() != before, 30, 0.01)
        time.sleep(0.1)
        shutil.rmtree(c.directory / "snapshot", ignore_errors=True)
        copy_disk(c, "store", "snapshot")
        before = marker()
        write(c, "t", written, pad=80_000)
        await_checkpoint(c, "t")
        if marker() == before:
            break
    swap_disk(c, "store", "right", "snapshot")
    taken = wait_until(lambda: c.append("other", [{"id": 0}], key="late", timeout=2).status == 200, 8)
    time.sleep(3)
    c.kill(*c.nodes)
    swap_disk(c, "store", "snapshot", "right")
    start(c, ready=False)
    back = c.await_ready(seconds=15) and ids(c, "t") == list(range(1, written + 1))
    expect(back, f"the snapshot {'took' if taken else 'refused'} a write, and the right disk is refused: {c.log(c.nodes[0]).splitlines()[-1][:200]}")


main(case)
