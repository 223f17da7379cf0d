"""P40: a repeat of a keyed delete gets the first answer, and only other conditions get 422. The store restarts on a snapshot from before the delete,
while repeats keep coming. They may fail for the time being, but a client that is told 422 and `not_written` sends the delete again under a new key."""
import threading
from harness import *
from _durability_parts import copy_disk, swap_disk
from _removal_common import delete


def case():
    cluster = Cluster("--catalog-latency 100ms")  # so that some are between their upload and their comparison
    cluster.create("t")
    cluster.append("t", [{"id": 1}]).ok()
    copy_disk(cluster, "store", "snapshot")
    time.sleep(5)
    delete(cluster, "t", "id.eq.1", key="once").ok()
    cluster.append("t", [{"id": 1}]).ok()
    delete(cluster, "t", "id.eq.1", key="once").ok()
    answers, over = [], threading.Event()

    def repeat(node):
        while not over.wait(0.01):
            answers.append(delete(cluster, "t", "id.eq.1", key="once", node=node, timeout=3))
    for node in cluster.nodes * 4:
        threading.Thread(target=repeat, args=[node]).start()
    time.sleep(2)
    swap_disk(cluster, "store", "right", "snapshot")
    time.sleep(3)
    over.set()
    reused = [answer.text for answer in answers if answer.status == 422]
    expect(not reused, f"{len(reused)} repeats got 422: {reused[:1]}")


main(case)
