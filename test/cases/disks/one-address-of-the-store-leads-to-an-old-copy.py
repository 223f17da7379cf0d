"""Nothing old takes a write. The name of a foreign store has three addresses, and the last comes to lead to a snapshot.
A pack goes there, while its check goes to the others and passes. The write is acknowledged, and the right store lacks it."""
import http.server
import types

from _durability_parts import *
from _fronts import in_background, writes_for
from harness import *


def case():
    c, fronts = Cluster("--nodes 3"), []
    c.create("t")
    for number in (1, 2, 3):
        fronts.append(front := in_background(http.server.ThreadingHTTPServer((f"127.9.0.{number}", 9000), Forwarder)))
        front.socket.listen(1024)
        front.cluster, front.before, front.after = c, lambda _: None, lambda _: None
    (hosts := c.directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{front.server_address[0]} objects.test\n" for front in fronts))
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    stop(c)
    set_flag(c, "--store", "http://objects.test:9000")
    start(c)
    add_copy(c, "old", 9100)
    before = writes_for(c, "t", 2)[0].count(200)
    assert before
    fronts[-1].cluster = types.SimpleNamespace(parts={"store": c.parts["old"]}, info=c.info)
    statuses, _ = writes_for(c, "t", 10)
    acknowledged = before + statuses.count(200)
    fronts[-1].cluster = c
    stop(c)
    start(c, ready=False)
    expect(c.await_ready(), f"with all addresses leading to the right store, a node says: {c.log(c.nodes[0])[-300:]}")
    found = ids(c, "t")
    expect(found is not None and len(found) >= acknowledged, f"{acknowledged} writes were acknowledged, and a read finds {found and len(found)}")
    return f"{statuses.count(200)} of {len(statuses)} writes were acknowledged"


main(case)
