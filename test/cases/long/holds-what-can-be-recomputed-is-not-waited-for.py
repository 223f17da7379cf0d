"""P13: data that can be recomputed is not waited for. The lookup indexes are lost, and the store then holds up every upload of a table's own objects,
such as data files, manifests and indexes. Writes must be acknowledged and lookups be right, also once all nodes have been killed.
P80: the writes of another table, whose uploads pass, must reach a checkpoint meanwhile. Short epochs and small files only bring the indexes sooner."""
import threading
from _durability_parts import *
from harness import *


def case():
    c, held, never = Cluster(epoch_length="100ms", file_bytes=4096), [], threading.Event()
    c.create("t"), c.create("other")
    for i in range(40):
        c.append("t", [{"id": i + 1000 * n, "val": os.urandom(30).hex()} for n in range(200)]).ok()
        await_checkpoint(c, "t")
    assert wait_until(lambda: keys(c, "tables/1/lookup/"), 10)
    stop(c)
    for key in keys(c, "tables/1/lookup/"):
        lose(c, key)

    def hold(request):
        if request.command == "PUT" and "/tables/1/" in request.path:
            held.append(request.path)
            never.wait()
    Proxy(c, hold)
    start(c, "1s")
    written = []
    for life in range(2):
        for n in range(40):
            reply = c.append("t", [{"id": (id := -1 - len(written))}], key=f"k{id}", node=n, timeout=15)
            expect(reply.status == 200, f"a write got {reply.status} {reply.text} while {held[-3:]} hung")
            written.append(id)
            for sought in id, 50_000 + n:
                expect((found := ids(c, "t", f"?where=id.eq.{sought}", node=n + 1, timeout=15)) == [sought], f"the lookup of {sought} got {found} while {held[-3:]} hung")
            time.sleep(0.1)
        assert wait_until(lambda: held, 20), "nothing was held up"
        c.append("other", [{"id": life}]).ok()
        expect(wait_until(lambda: c.versions("other")[-1]["kind"] == "checkpoint", 30), f"the other table had no checkpoint in 30 epochs, while {held[-3:]} hung")
        c.kill(*c.nodes)
        start(c)
        expect(ids(c, "t", "?where=id.lt.0") == written, "the writes are not all there")
    return f"{len(written)} writes and their lookups went on while {len(held)} uploads hung"


main(case)
