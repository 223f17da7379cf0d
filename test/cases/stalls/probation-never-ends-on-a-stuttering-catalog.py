# takes: 55
"""P72: within 15 s of a fault's end every node takes writes again. The catalog is paused for one second in every four, as in the scenario stuttering-catalog,
which evicts no one. One node is cut off from it several times, until its probation is longer than the time between two pauses."""
import itertools, threading
from harness import *
from _core_tools import *


def case():
    cluster = Cluster("--nodes 4 --store-latency 25ms --catalog-latency 5ms")
    cluster.create("t")
    cluster.append("t", [{"id": 1}]).ok()
    victim = cluster.versions("t")[-1]["node"]

    def stutter():
        while True:
            time.sleep(3)
            cluster.pause("catalog-1")
            time.sleep(1)
            cluster.resume("catalog-1")

    def write():
        for n in itertools.count():
            threading.Thread(target=cluster.append, args=["t", [{"id": 1}]], kwargs={"node": n, "timeout": 3}).start()
            time.sleep(0.03)
    for work in stutter, write:
        threading.Thread(target=work).start()
    for cuts in range(1, 7):
        cluster.cut([victim], ["catalog-1"])
        time.sleep(5)
        cluster.heal()
        took, last = first_ack(cluster, "t", [victim], 15)
        expect(took is not None, f"15 s after cut {cuts} had ended, {victim} still answers {said(last)}")


main(case)
