"""docs/guarantees.md: "A catalog that has gone back in time is noticed and refused". The store takes no evidence, so removals get no answer,
and are repeated. The node then crashes, and the catalog comes back from a snapshot of just before. If the node starts on it, no repeat may have been told that the thing was gone."""
import concurrent.futures
from _durability_parts import *
from harness import *


def case():
    c, holding = Cluster("--nodes 1"), threading.Event()

    def lose_evidence(request):
        if holding.is_set() and request.command == "PUT" and "/changes/" not in request.path:
            raise ConnectionError
    c.create("t")
    c.create("u")
    c.call("POST", "/v1/tokens", {"name": "depot", "right": "append"}).ok()
    c.call("POST", "/iceberg/rw/v1/namespaces", {"namespace": ["north"]}).ok()
    paths = "/v1/tables/t", "/v1/tables/u/columns/val", "/v1/tokens/depot", "/iceberg/rw/v1/namespaces/north"
    stop(c)
    Proxy(c, lose_evidence)
    start(c)
    holding.set()
    time.sleep(1)
    copy_disk(c, "catalog-1", "snapshot")
    with concurrent.futures.ThreadPoolExecutor(len(paths)) as pool:
        repeats = pool.map(lambda path: [c.call("DELETE", path, timeout=3).status for _ in range(2)][1], paths)
        gone = [path for path, status in zip(paths, repeats) if status == 404]
    c.kill(*c.nodes)
    holding.clear()
    swap_disk(c, "catalog-1", "right", "snapshot")
    start(c, ready=False)
    assert wait_until(lambda: not c.is_running(c.nodes[0]) or c.await_ready(seconds=1), 30)
    if c.is_running(c.nodes[0]):
        expect(not gone, f"these were called gone, and are back: {', '.join(gone)}")
        assert all(c.call("DELETE", path).status < 300 for path in paths), "the requests themselves are wrong"


main(case)
