"""Nothing old takes a write. The store restarts on a snapshot that has the last rollback marker and every pack, but not the objects of the checkpoint
that has just taken their place in the table. No marker is stored meanwhile. The short epochs only bring the checkpoint sooner."""
from _durability_parts import *
from harness import *


def case():
    c, markers, checkpoints = Cluster("--nodes 1", epoch_length="500ms"), threading.Event(), threading.Event()

    def lose_some(request):
        if request.command == "PUT" and any(folder in request.path and not allowed.is_set() for folder, allowed in [("-markers/", markers), ("/tables/", checkpoints)]):
            raise ConnectionError
    markers.set()
    c.create("t"), c.create("other")
    stop(c)
    Proxy(c, lose_some)
    start(c)
    write(c, "t", 1)
    markers.clear()
    time.sleep(0.5)
    copy_disk(c, "store", "snapshot")
    checkpoints.set()
    await_checkpoint(c, "t", 60)
    c.kill(*c.nodes)
    swap_disk(c, "store", "right", "snapshot")
    assert await_store(c)
    markers.set()
    start(c, ready=False)
    assert wait_until(lambda: not c.is_running(c.nodes[0]) or c.await_ready(seconds=0.2), 30)
    expect(not c.is_running(c.nodes[0]) or c.append("other", [{"id": 2}]).status != 200, f"the snapshot took a write, and a read of the first table gives {ids(c, 't')}")


main(case)
