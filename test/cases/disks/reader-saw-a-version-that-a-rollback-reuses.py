"""Promise 2. docs/recovery.md admits this gap. A read sees a version whose stamp is not yet in the store, so its write has not been acknowledged.
The node then crashes, and the catalog comes back from a snapshot of just before. The same version is given to another write."""
import concurrent.futures
from _durability_parts import *
from harness import *


def case():
    c, holding = Cluster("--nodes 1"), threading.Event()

    def lose_evidence(request):
        if holding.is_set() and request.command == "PUT" and re.search("/(stamps|rollback-markers)/", request.path):
            raise ConnectionError
    c.create("t")
    stop(c)
    Proxy(c, lose_evidence)
    start(c)
    write(c, "t", 0)
    holding.set()
    time.sleep(1)
    copy_disk(c, "catalog-1", "snapshot")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        pool.submit(c.append, "t", [{"id": 1}], key="unanswered")
        seen = wait_until(lambda: ids(c, "t", timeout=1) == [0, 1], 3)
        c.kill(*c.nodes)
    holding.clear()
    swap_disk(c, "catalog-1", "right", "snapshot")
    start(c, ready=False)
    if seen and c.await_ready(seconds=10):
        expect(ids(c, "t") == [0, 1], f"a read returned ids 0 and 1, and a later one {ids(c, 't')}")


main(case)
