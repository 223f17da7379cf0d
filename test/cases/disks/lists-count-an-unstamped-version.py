"""Promises 1 and 2. A write, a new table, a drop and a new namespace land, but the store takes no evidence of them, so a catalog that is rolled back would
lose them unnoticed. No list may tell of them meanwhile. The status page must go on answering, and all must tell of them once the store is well again."""
import concurrent.futures
from _durability_parts import *
from harness import *


def case():
    c, holding, packed = Cluster("--nodes 1 --turns classic"), threading.Event(), threading.Event()  # so that no pack can give the write back

    def lose_evidence(request):
        if holding.is_set() and request.command == "PUT" and re.search("/(stamps|rollback-markers)/", request.path):
            raise ConnectionError
        if holding.is_set() and request.command == "PUT" and "/packs/" in request.path and request.headers["Content-Length"] != "0":
            if packed.is_set():  # Only the first pack passes, since a later one could bring a stamp.
                raise ConnectionError
            packed.set()

    def sees(path, change):
        return lambda: (reply := c.call("GET", path, timeout=3)).status == 200 and change(reply.json())

    def rows(listed):
        return {table["name"]: table["rows"] for table in listed["tables"]}

    def names(listed):
        return [table["name"] for table in listed["identifiers"]]
    c.create("t"), c.create("old")
    stop(c)
    Proxy(c, lose_evidence)
    start(c)
    write(c, "t", 1)
    assert wait_until(sees("/v1/status", lambda s: rows(s) == {"t": 1, "old": 0}), 10)
    holding.set()
    readers = {
        "the list of tables": sees("/v1/tables", lambda s: rows(s) != {"t": 1, "old": 0}),
        "the list of dropped tables": sees("/v1/tables?dropped=true", rows),
        "the status page": sees("/v1/status", lambda s: rows(s) != {"t": 1, "old": 0} or "dropped" in s),
        "an engine's list of tables": sees("/iceberg/v1/namespaces/default/tables", lambda s: names(s) != ["old", "t"]),
        "its list of namespaces": sees("/iceberg/v1/namespaces", lambda s: ["north"] in s["namespaces"]),
    }
    changes = [
        lambda: c.call("PUT", "/v1/tables/new", {"columns": [{"name": "id", "type": "long"}]}, timeout=4),
        lambda: c.call("DELETE", "/v1/tables/old", timeout=4),
        lambda: c.call("POST", "/iceberg/rw/v1/namespaces", {"namespace": ["north"]}, timeout=4),
    ]
    with concurrent.futures.ThreadPoolExecutor(10) as pool:
        pool.submit(c.append, "t", [{"id": 2}], timeout=4)
        assert packed.wait(10)
        for change in changes:
            pool.submit(change)
        saw = [who for who, seen in zip(readers, pool.map(lambda reader: wait_until(reader, 3), readers.values())) if seen]
    expect(not saw, f"these told of a change: {', '.join(saw)}")
    expect(sees("/v1/status", lambda s: rows(s).get("t") == 1)(), "the status page has lost the table")
    holding.clear()
    for change in changes:  # The node may have refused one, once it had noticed the store's trouble.
        assert wait_until(lambda: 0 < change().status < 500, 30)
    for who, reader in readers.items():
        expect(wait_until(reader, 20), f"{who} tells of no change once the store is well")


main(case)
