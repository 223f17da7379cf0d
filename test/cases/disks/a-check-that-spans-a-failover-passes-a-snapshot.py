"""Nothing old takes a write. Of two packs that were in flight together, a lagging copy has one. A proxy fails over to it during the next
upload, while a check may be running, and keeps the answers in order. The right store has answered for the pack that the copy lacks, and the copy
answers for the other. The check passes, the new pack vouches for all before it, and an acknowledged write is lost."""
import types

from _durability_parts import *
from harness import *


def case():
    c, copied = Cluster("--nodes 1"), set()
    second_sent, armed, failed_over = threading.Event(), threading.Event(), threading.Event()
    c.create("t")
    c.create("u")

    def before(request):
        is_pack = "/packs/" in request.path
        if request.command == "HEAD":
            time.sleep(0.03)  # The store is distant.
            if failed_over.is_set():
                time.sleep(0.3)
            elif armed.is_set() and (not is_pack or request.path in copied):
                failed_over.wait(1)
                time.sleep(0.05)
        elif request.command == "PUT" and armed.is_set():
            if is_pack and not failed_over.wait(0.1):
                proxy.cluster = types.SimpleNamespace(parts={"store": c.parts["old"]}, info=c.info)
                failed_over.set()
        elif request.command == "PUT" and b"second-write" in request.body:
            second_sent.set()
        elif request.command == "PUT" and b"first-write" in request.body:
            copied.add(request.path)
            s3(c, "PUT", request.path, request.body, part="old")
            second_sent.wait(1)

    stop(c)
    proxy = Proxy(c, before)
    start(c)
    marker = keys(c, "spare-markers/")[-1]
    assert wait_until(lambda: keys(c, "spare-markers/")[-1] != marker, 30, 0.01)
    time.sleep(0.3)
    add_copy(c, "old", 9100)
    (first := threading.Thread(target=lambda: c.append("t", [{"id": 1, "val": "first-write"}]).ok())).start()
    assert wait_until(lambda: copied, 5, 0.001)
    c.append("u", [{"id": 2, "val": "second-write"}]).ok()
    first.join()
    time.sleep(0.1)
    armed.set()
    reply = c.append("t", [{"id": 3}], timeout=8)
    assert failed_over.is_set()
    expect(reply.status != 200, "the copy lacks an acknowledged write, and took another")


main(case)
