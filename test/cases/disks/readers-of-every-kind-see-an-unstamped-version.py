"""Promises 1 and 2. A write lands, but the store takes no evidence of that, so a catalog that is rolled back would lose it unnoticed.
No reader may see it meanwhile, least of all its producer, which would then drop the rows. All of them must once the store is well again."""
import concurrent.futures, contextlib
from _durability_parts import *
from harness import *


def case():
    c, holding, followed = Cluster("--nodes 1 --turns classic"), threading.Event(), []  # so that no pack can give the write back

    def lose_evidence(request):
        if holding.is_set() and request.command == "PUT" and re.search("/(stamps|rollback-markers)/", request.path):
            raise ConnectionError

    def send(n):
        return c.append("t", [{"id": n}], headers={"Turntable-Producer": "depot", "Turntable-Sequence": str(n)})

    def follow():
        link = http.client.HTTPConnection(urllib.parse.urlsplit(c.url()).netloc)
        link.request("GET", "/v1/tables/t/rows?follow=true", headers={"Authorization": f"Bearer {c.token}"})
        with contextlib.suppress(OSError, http.client.HTTPException):
            for line in link.getresponse():
                followed.append(line.decode())

    def says(path, text):
        return lambda: text in c.call("GET", path, timeout=3).text
    c.create("t")
    stop(c)
    Proxy(c, lose_evidence)
    start(c)
    send(1).ok()
    threading.Thread(target=follow, daemon=True).start()
    assert wait_until(lambda: '"id":1' in "".join(followed), 20), followed
    holding.set()
    time.sleep(1)
    readers = {
        "a read": says("/v1/tables/t/rows", '"id":2'),
        "the producer": says("/v1/tables/t/producers/depot", '"last_sequence":2'),
        "the history": lambda: c.call("GET", "/v1/tables/t/versions", timeout=3).text.count('"kind":"append"') == 2,
        "an engine": says("/iceberg/v1/namespaces/default/tables/t", '"total-records":"2"'),
    }
    threading.Thread(target=send, args=[2], daemon=True).start()
    with concurrent.futures.ThreadPoolExecutor(len(readers)) as pool:
        saw = [who for who, seen in zip(readers, pool.map(lambda reader: wait_until(reader, 3), readers.values())) if seen]
    saw += ["a follower"] * ('"id":2' in "".join(followed))
    expect(not saw, f"these saw the version: {', '.join(saw)}")
    holding.clear()
    assert wait_until(lambda: send(2).status == 200, 30)
    for who, reader in readers.items():
        expect(wait_until(reader, 10), f"{who} does not see the version after its acknowledgment")


main(case)
