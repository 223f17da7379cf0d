"""docs/reference/load.md: "every row lands once". `load` takes a file for new if it has no note. The store restarts on a disk from before a note was kept.
A node may fail to give that note, but must not say that there is none: the right disk may be back by the time of the load's first write."""
import threading, time
from harness import Cluster, expect, main
from _durability_parts import await_store, copy_disk, swap_disk

NOTE = "/v1/tables/t/load-notes/file"


def case():
    cluster = Cluster()
    cluster.create("t")
    copy_disk(cluster, "store", "snapshot")
    cluster.call("PUT", NOTE, {"note": 1}).ok()
    cluster.append("t", [{"id": 1}]).ok()
    time.sleep(5)
    assert cluster.call("GET", NOTE).ok().json() == {"note": 1}
    answers, over = [], threading.Event()

    def ask(node):
        while not over.wait(0.01):
            answers.append(cluster.call("GET", NOTE, node=node, timeout=3))
    for node in cluster.nodes * 2:
        threading.Thread(target=ask, args=[node]).start()
    swap_disk(cluster, "store", "right", "snapshot")
    assert await_store(cluster)
    time.sleep(2)
    over.set()
    missing = [answer for answer in answers if answer.status == 200 and answer.json() != {"note": 1}]
    expect(not missing, f"{len(missing)} answers said that there is no such note")


main(case)
