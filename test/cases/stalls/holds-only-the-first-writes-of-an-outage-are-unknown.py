# takes: 45
"""Promise 5: without the store, a node refuses writes within 5 s. So "unknown" is only for the writes of an outage's first seconds.
Each later one must get 503 and `not_written`, and none that got it may ever land."""
import concurrent.futures
import itertools
import time

from harness import Cluster, expect, main

REFUSES_WITHIN, OUTAGE = 5, 10


def case():
    c, numbers, refused = Cluster("--nodes 3"), itertools.count(1), set()
    c.create("t")

    def depot(node, began):
        late = 0
        while (sent := time.monotonic() - began) < OUTAGE:
            reply = c.append("t", [{"id": (n := next(numbers))}], key=str(n), node=node)
            if is_refusal := reply.status == 503 and reply.json()["outcome"] == "not_written":
                refused.add(n)
            expect(is_refusal or sent < REFUSES_WITHIN, f"a write that was sent {sent:.1f} s into the outage got {reply.status} {reply.text}")
            late += sent >= REFUSES_WITHIN
            time.sleep(0.05)
        expect(late, f"{node} held a write for the rest of the outage")

    for begin, end in (c.pause, c.resume), (c.kill, c.start), (lambda store: c.cut(c.nodes, [store]), lambda _: c.heal()):
        c.append("t", [{"id": 0}])
        begin("store")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(depot, c.nodes, itertools.repeat(time.monotonic())))
        end("store")
        assert c.await_ready()
    c.kill(*c.nodes)  # so that a replay lands whatever it can
    c.start(*c.nodes)
    assert c.await_ready()
    landed = refused & {row["id"] for row in c.rows("t")}
    expect(not landed, f"these refused writes have landed: {landed}")
    return f"{len(refused)} were refused"


main(case)
