"""P11 and P84. The store restarts on a snapshot that has all that has landed, and so is accepted. But a checkpoint is under way, and has stored its data file
on the other disk. It must not replace the table's rows with that file. No marker is stored meanwhile. The short epochs only bring the checkpoint sooner."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1", epoch_length="500ms")
    frozen, copied, has_file, swapped = (threading.Event() for _ in range(4))

    def hold_some(request):
        if request.command != "PUT" or swapped.is_set():
            return
        if "/manifests/" in request.path and copied.is_set():
            has_file.set()
            swapped.wait(10)
        elif "-markers/" in request.path and frozen.is_set() or "/tables/" in request.path and not copied.is_set():
            raise ConnectionError
    c.create("t")
    stop(c)
    Proxy(c, hold_some)
    start(c)
    write(c, "t", 1)
    frozen.set()
    time.sleep(0.5)
    copy_disk(c, "store", "snapshot")
    copied.set()
    assert has_file.wait(60)
    swap_disk(c, "store", "right", "snapshot")
    assert await_store(c)
    swapped.set()
    await_checkpoint(c, "t", 60)
    c.kill(*c.nodes)
    start(c)
    expect(ids(c, "t") == [1], f"a read gives {ids(c, 't')}")


main(case)
