# takes: 30
"""Promises 1 and 2, with default settings. The store takes packs, but loses every stamp and marker, or has no room for them. Meanwhile a write, a new table and a drop are asked for.
Then the node crashes and the catalog is lost. All that any client was told or shown must still be so after the restore."""
import concurrent.futures
import re

from _durability_parts import Proxy, lose_catalog, must, restore_anyway, start, stop
from harness import Cluster, expect, main, wait_until


def lose_evidence(request):
    if request.command == "PUT" and re.search("/(stamps|rollback-markers)/", request.path):
        raise ConnectionError


def lack_room(request):
    if request.command == "PUT" and "/stamps/" in request.path and int(request.headers["Content-Length"]):
        request.send_response_only(507)
        request.send_header("Content-Length", 0)
        request.send_header("Connection", "close")
        request.end_headers()
        raise ConnectionError


def play(fault):
    c = Cluster("--nodes 1")

    def send(n):
        return c.append("t", [{"id": n}], headers={"Turntable-Producer": "depot", "Turntable-Sequence": str(n)}, timeout=4)

    def says(path, text):
        return lambda: text in c.call("GET", path, timeout=3).text
    readers = {
        "a read": says("/v1/tables/t/rows", '"id":4'),
        "the producer": says("/v1/tables/t/producers/depot", '"last_sequence":4'),
        "the history": lambda: c.call("GET", "/v1/tables/t/versions", timeout=3).text.count('"kind":"append"') == 4,
        "an engine": says("/iceberg/v1/namespaces/default/tables/t", '"total-records":"4"'),
        "the count of rows": says("/v1/tables", '"rows":4'),
        "the new table": says("/v1/tables", '"new"'),
        "the drop": says("/v1/tables?dropped=true", '"old"'),
    }
    changes = {
        "the new table": lambda: c.call("PUT", "/v1/tables/new", {"columns": [{"name": "id", "type": "long"}]}, timeout=4),
        "the drop": lambda: c.call("DELETE", "/v1/tables/old", timeout=4),
    }
    c.create("t"), c.create("old")
    stop(c)
    proxy = Proxy(c)
    start(c)
    for n in 1, 2, 3:
        assert wait_until(lambda n=n: send(n).status == 200, 30)
    proxy.before = fault
    shown = {"a read"} if send(4).status == 200 else set()
    with concurrent.futures.ThreadPoolExecutor(10) as pool:
        answers = {what: pool.submit(change) for what, change in changes.items()}
        shown |= {who for who, seen in zip(readers, pool.map(lambda reader: wait_until(reader, 3), readers.values()), strict=True) if seen}
    acknowledged = {what for what, answer in answers.items() if 200 <= answer.result().status < 300}
    c.kill(*c.nodes)
    lose_catalog(c)
    proxy.before = lambda _: None
    if "old was dropped" in must(restore_anyway(c)).said and fault is lack_room:
        shown.discard("the drop")  # On a full store it takes effect before it can be acknowledged, so that it can make room.
    start(c)
    gone = [what for what in shown | acknowledged if not wait_until(readers[what], 15)]
    expect(not gone, f"with {fault.__name__}, the restore has taken back {gone}")
    c.down()
    return sorted(shown)


main(lambda: f"shown: {[play(fault) for fault in (lose_evidence, lack_room)]}")
