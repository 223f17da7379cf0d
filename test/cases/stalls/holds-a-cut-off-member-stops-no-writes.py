# takes: 60
"""Promise 4, with each member of the catalog cut from the others in turn, which includes the leader.
Members all dial from one address, so a cut by address drops no packet. The counters must show that this one does."""
import itertools
import threading
import time

from _member_cut import cut_member
from harness import Cluster, expect, main


def case():
    c, acknowledged, waits, stop = Cluster("--nodes 3 --catalog-members 3"), [], [], threading.Event()
    c.create("t")

    def write(node):
        for n in itertools.takewhile(lambda _: not stop.wait(0.05), itertools.count(node, 3)):
            began = time.monotonic()
            while time.monotonic() < began + 30 and n not in acknowledged:
                if c.append("t", [{"id": n}], key=str(n), node=node).status == 200:
                    acknowledged.append(n)
            waits.append(time.monotonic() - began)

    writers, members = [threading.Thread(target=write, args=(node,), daemon=True) for node in range(3)], c.names("catalog")
    for writer in writers:
        writer.start()
    for member, verdict in zip(members, ["drop", "reject with tcp reset", "drop"], strict=True):
        time.sleep(2)
        heal = cut_member(c, member, verdict)
        time.sleep(16)
        assert heal(), f"the cut of {member} met no packet"
    stop.set()
    for writer in writers:
        writer.join()
    expect(max(waits) < 15, f"a write waited {max(waits):.1f} s")
    expect(sorted(row["id"] for row in c.rows("t")) == sorted(acknowledged), "rows were lost or doubled")
    return f"the longest wait was {max(waits):.1f} s"


main(case)
