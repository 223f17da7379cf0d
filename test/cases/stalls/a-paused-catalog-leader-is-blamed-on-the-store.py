"""A cluster has three catalog members, and another store than the bundled one, on which each upload is followed by a read of the catalog.
Each member is paused in turn, so the leader is. The store is well throughout, so writes may wait, but no node may refuse them for the store's sake."""
import itertools
from _durability_parts import *
from harness import *


def case():
    c, done, refusals, acknowledged = Cluster("--nodes 3 --catalog-members 3"), threading.Event(), [], []
    c.create("t")
    stop(c)
    Proxy(c)
    start(c)

    def send(n):
        reply = c.append("t", [{"id": n}], key=f"k{n}", node=n)
        if reply.status == 200:
            acknowledged.append(n)
        elif "cannot use the store" in reply.text:
            refusals.append(reply.text)

    def load():
        for n in itertools.takewhile(lambda _: not done.wait(0.1), itertools.count()):
            threading.Thread(target=send, args=[n], daemon=True).start()
    threading.Thread(target=load, daemon=True).start()
    for member in c.names("catalog"):
        time.sleep(1)
        c.pause(member)
        time.sleep(5)
        c.resume(member)
    done.set()
    expect(not refusals, f"{len(refusals)} writes got {refusals[:1]}")
    expect(set(acknowledged) <= set(ids(c, "t")), "an acknowledged row is missing")


main(case)
