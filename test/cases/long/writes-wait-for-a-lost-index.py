"""P13: data that can be recomputed is not waited for. A table's dedup index is lost, and the store holds up the upload of its replacement.
The history has all that the index had, so new writes must go on, and a repeat must be known. Short epochs only bring compactions sooner."""
import itertools, threading
from _durability_parts import *
from harness import *


def case():
    c, numbers, never = Cluster("--nodes 1", epoch_length="200ms"), itertools.count(1), threading.Event()
    c.create("t", id="long")
    send = lambda n: c.append("t", [{"id": n}], headers={"Turntable-Producer": "depot", "Turntable-Sequence": str(n)}, timeout=15)
    assert wait_until(lambda: send(next(numbers)).ok() and len(keys(c, "tables/1/index/")) >= 2, 200, 0.01)
    time.sleep(3)
    stop(c)
    for key in keys(c, "tables/1/index/"):
        lose(c, key)
    Proxy(c, lambda request: request.command == "PUT" and "/index/" in request.path and never.wait())
    start(c, "1s")
    replies = {"an unnamed write": c.append("t", [{"id": 0}], timeout=15), "a write with a new key": c.append("t", [{"id": 0}], key="k", timeout=15),
               "a producer's next write": send(next(numbers)), "a repeat": send(1)}
    expect(replies["a repeat"].status != 200 or replies["a repeat"].json()["duplicate"], "a repeat was taken for new")
    expect(not (waited := {what: f"{reply.status} {reply.text}" for what, reply in replies.items() if reply.status != 200}), f"these waited for the index: {waited}")


main(case)
