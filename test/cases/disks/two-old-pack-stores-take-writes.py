"""Promise 1. Two pack stores restart on snapshots of their disks: first while the nodes are stopped, and then under running nodes.
Reads fail, so the operator puts the right disks back. What was acknowledged meanwhile must still have a copy."""
from _durability_parts import *
from harness import *

STORES = ["pack-store-1", "pack-store-2"]


def play(nodes_run):
    c = Cluster("--pack-stores 3")
    c.create("t")
    for name in STORES:
        copy_disk(c, name, f"old-{name}")
    write(c, "t", *range(40), pad=80_000)
    c.kill(*STORES, *([] if nodes_run else c.nodes))
    for name in STORES:
        swap_disk(c, name, f"right-{name}", f"old-{name}")
    if not nodes_run:
        start(c, ready=False)
    c.await_ready(seconds=15)
    acknowledged = [i for i in range(100, 160) if c.append("t", [{"id": i, "val": os.urandom(40_000).hex()}], timeout=2).status == 200]
    time.sleep(10)
    acknowledged += [i for i in range(200, 230) if c.append("t", [{"id": i, "val": os.urandom(40_000).hex()}], timeout=2).status == 200]
    c.kill(*STORES, *c.nodes)  # so that no cache answers
    for name in STORES:
        swap_disk(c, name, f"old-{name}", f"right-{name}")
    start(c)
    whole = wait_until(lambda: set(ids(c, "t") or []) >= {*range(40), *acknowledged}, 20)
    expect(whole, f"with the nodes {'running' if nodes_run else 'stopped'}, {len(acknowledged)} writes were acknowledged on the old disks; "
                  f"with the right ones back, {tool(c, 'verify').stdout.count(', write ')} have no copy, and the table cannot be read")
    c.down()


def case():
    play(nodes_run=False)
    play(nodes_run=True)


main(case)
