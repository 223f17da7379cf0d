"""A loss costs only what was lost. The store loses one empty object, the newest rollback marker: first under running nodes,
and then after they were killed. The right store must not be taken for an old one."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster()
    c.create("t")
    write(c, "t", 1)
    before = keys(c, "rollback-markers/")[-1]
    assert wait_until(lambda: keys(c, "rollback-markers/")[-1] != before, 30)
    time.sleep(0.5)  # It is recorded by now, and the next is not yet due.
    lose(c, keys(c, "rollback-markers/")[-1])
    expect(wait_until(lambda: c.append("t", [{"id": 2}], key="second", timeout=5).status == 200, 30), "running nodes take no more writes")
    c.kill(*c.nodes)
    lose(c, keys(c, "rollback-markers/")[-1])
    c.start(*c.nodes)
    expect(c.await_ready(), f"the nodes do not start: {c.log(c.nodes[0])[-300:]}")
    expect(ids(c, "t") == [1, 2], f"the table has {ids(c, 't')}")


main(case)
