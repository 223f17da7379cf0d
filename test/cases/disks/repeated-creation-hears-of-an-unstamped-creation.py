"""docs/guarantees.md: "A catalog that has gone back in time is noticed and refused". The store takes no evidence, so an engine's creations get no answer,
and are repeated. With IF NOT EXISTS, it takes 409 for success. The node then crashes, and the catalog comes back from a snapshot of just before.
If the node starts on it, no repeat may have been told that the thing exists."""
import concurrent.futures
from _durability_parts import *
from harness import *

CREATIONS = {
    "/iceberg/rw/v1/namespaces": {"namespace": ["north"]},
    "/iceberg/rw/v1/namespaces/default/tables": {"name": "t", "schema": {"type": "struct", "fields": [{"id": 1, "name": "id", "type": "long", "required": False}]}},
}


def case():
    c, holding = Cluster("--nodes 1"), threading.Event()

    def lose_evidence(request):
        if holding.is_set() and request.command == "PUT" and "created-tables/" not in request.path:
            raise ConnectionError
    stop(c)
    Proxy(c, lose_evidence)
    start(c)
    holding.set()
    time.sleep(1)
    copy_disk(c, "catalog-1", "snapshot")
    with concurrent.futures.ThreadPoolExecutor(len(CREATIONS)) as pool:
        repeats = pool.map(lambda path: [c.call("POST", path, CREATIONS[path], timeout=3).status for _ in range(2)][1], CREATIONS)
        existing = [path for path, status in zip(CREATIONS, repeats) if status == 409]
    c.kill(*c.nodes)
    holding.clear()
    swap_disk(c, "catalog-1", "right", "snapshot")
    start(c, ready=False)
    assert wait_until(lambda: not c.is_running(c.nodes[0]) or c.await_ready(seconds=1), 30)
    if c.is_running(c.nodes[0]):
        expect(not existing, f"these were said to exist, and are lost: {', '.join(existing)}")
        for path, body in CREATIONS.items():
            assert [c.call("POST", path, body).status for _ in range(2)] == [200, 409], "the requests themselves are wrong"


main(case)
