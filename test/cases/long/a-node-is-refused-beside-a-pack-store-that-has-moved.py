"""A node that is stopped starts again. Two nodes reach the main store at different addresses, one through a proxy. A pack store moves to another address,
so the operator changes --pack-stores and restarts the nodes, as `pack-stores replace` advises. The second to start takes the first one's note for another cluster's.
With the argument `control` the pack store stays where it is."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2 --pack-stores 3")
    first, second = c.nodes
    c.create("t")
    write(c, "t", 0)
    stop(c)
    Proxy(c)
    set_flag(c, "--store", c.url("store"), [first])
    start(c)
    stop(c)
    names = c.names("pack-store")
    if "control" not in sys.argv:
        moved = add_copy(c, "moved", 6001, of=names[0])
        c.kill(names[0])
        set_flag(c, "--pack-stores", ",".join([moved, *map(c.url, names[1:])]))
    c.start(first)
    assert c.await_ready(first), c.log(first)
    time.sleep(3)  # until it has left its notes
    c.start(second)
    expect(c.await_ready(second, seconds=20), c.log(second).splitlines()[-1])


main(case)
