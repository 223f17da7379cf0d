# needs: readers
"""P62: a refused commit never lands, and docs/engines.md: "a refusal is final". An engine has staged its files when the store restarts on an older snapshot.
Its commit is sent at once, and once more when the right disk is back, as a try would be that had lain in a paused node. An engine that is refused runs its statement
again, so the first answer must not be a refusal if the second try lands."""
from harness import *
from _durability_parts import await_store, copy_disk, swap_disk
from _engines_common import *


def case():
    cluster = Cluster()
    cluster.create("t", id="long")
    cluster.append("t", [{"id": 1}]).ok()
    proxy = Proxy(cluster.url())
    table = pyiceberg(cluster, url=proxy.url).load_table("default.t")
    copy_disk(cluster, "store", "snapshot")
    time.sleep(5)

    def go_back():
        swap_disk(cluster, "store", "right", "snapshot")
        assert await_store(cluster)
    proxy.before = go_back
    error = attempt(lambda: table.append(arrow([{"id": 2}])))
    assert proxy.answers, error
    swap_disk(cluster, "store", "snapshot", "right")
    time.sleep(3)
    assert cluster.await_ready()
    path, body = proxy.commits[0]
    again = cluster.call("POST", path, body)
    expect(not (400 <= proxy.answers[0] < 429 and 2 in ids(cluster, "t")),
           f"the commit got {proxy.answers[0]} ({error}), its other try got {again.status}, and the table has {ids(cluster, 't')}")


main(case)
