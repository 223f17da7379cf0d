"""Promise 1, and docs/guarantees.md: "A catalog that has gone back in time is noticed and refused". The store takes no evidence.
Changes of each kind are sent, and sent again when they have had no answer. The node then crashes, and the catalog comes back from a snapshot
of just before. If the node starts on it, none of those changes may have been acknowledged."""
import concurrent.futures
from _durability_parts import *
from _ingest_kafka import Connection
from harness import *


def case():
    c, holding = Cluster("--nodes 1"), threading.Event()

    def lose_evidence(request):
        if holding.is_set() and request.command == "PUT" and "/changes/" not in request.path:
            raise ConnectionError

    def twice(method, path, body=None):
        return lambda: any(200 <= c.call(method, path, body, timeout=3).status < 300 for _ in range(2))

    def producer_id():
        try:
            return Connection(c).new_id() >= 0
        except AssertionError:
            return False
    for name in "added", "dropped", "edited":
        c.create(name)
    stop(c)
    Proxy(c, lose_evidence)
    start(c)
    holding.set()
    time.sleep(1)
    copy_disk(c, "catalog-1", "snapshot")
    changes = {
        "an added column": twice("POST", "/v1/tables/added/columns", {"name": "note", "type": "string"}),
        "a drop": twice("DELETE", "/v1/tables/dropped"),
        "an engine's property": twice("POST", "/iceberg/rw/v1/namespaces/default/tables/edited",
                                      {"requirements": [], "updates": [{"action": "set-properties", "updates": {"owner": "ann"}}]}),
        "a new table": twice("PUT", "/v1/tables/new", {"columns": [{"name": "id", "type": "long"}]}),
        "an engine's new table": twice("POST", "/iceberg/rw/v1/namespaces/default/tables",
                                       {"name": "engines", "schema": {"type": "struct", "fields": [{"id": 1, "name": "id", "type": "long", "required": False}]}}),
        "a namespace": twice("POST", "/iceberg/rw/v1/namespaces", {"namespace": ["north"]}),
        "a token": twice("POST", "/v1/tokens", {"name": "depot", "right": "append"}),
        "a producer's id": producer_id,
    }
    with concurrent.futures.ThreadPoolExecutor(len(changes)) as pool:
        acknowledged = [what for what, said in zip(changes, pool.map(lambda change: change(), changes.values())) if said]
    c.kill(*c.nodes)
    holding.clear()
    swap_disk(c, "catalog-1", "right", "snapshot")
    start(c, ready=False)
    assert wait_until(lambda: not c.is_running(c.nodes[0]) or c.await_ready(seconds=1), 30)
    if c.is_running(c.nodes[0]):
        expect(not acknowledged, f"these were acknowledged, and are lost unnoticed: {', '.join(acknowledged)}")
        assert all(change() for change in changes.values()), "the requests themselves are wrong"


main(case)
