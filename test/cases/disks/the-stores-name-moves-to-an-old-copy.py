"""Nothing old takes a write. The name of a foreign store is pointed at a snapshot, while the right store still answers. Old connections lead
to one and new ones to the other. A pack goes to the snapshot, its check passes on the right store, and the write is acknowledged."""
import http.server
import types

from _durability_parts import *
from _fronts import in_background, writes_for
from harness import *


def case():
    c, fronts = Cluster("--nodes 3"), []
    c.create("t")
    for number in (1, 2):
        fronts.append(front := in_background(http.server.ThreadingHTTPServer((f"127.9.0.{number}", 9000), Forwarder)))
        front.socket.listen(1024)
        front.cluster, front.before, front.after = c, lambda _: None, lambda _: None
    (hosts := c.directory / "hosts").write_text("127.0.0.1 localhost\n127.9.0.1 objects.test\n")
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    stop(c)
    set_flag(c, "--store", "http://objects.test:9000")
    start(c)
    add_copy(c, "old", 9100)
    before = writes_for(c, "t", 2)[0].count(200)
    assert before
    fronts[1].cluster = types.SimpleNamespace(parts={"store": c.parts["old"]}, info=c.info)
    hosts.write_text("127.0.0.1 localhost\n127.9.0.2 objects.test\n")
    time.sleep(5.5)  # Go reads that file every 5 s.
    acknowledged = before + writes_for(c, "t", 10, 40)[0].count(200)
    fronts[1].cluster = c
    stop(c)
    start(c, ready=False)
    expect(c.await_ready(), f"on the right store again, a node says: {c.log(c.nodes[0])[-300:]}")
    found = ids(c, "t")
    expect(found is not None and len(found) >= acknowledged, f"{acknowledged} writes were acknowledged, and a read finds {found and len(found)}")


main(case)
