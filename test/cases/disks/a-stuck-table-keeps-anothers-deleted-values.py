"""docs/tables.md: within --erase-within, deleted values are in no object. docs/reference/storage.md: a stuck table holds up no other.
One table has lost a pack, so it gets no checkpoint. Its later packs also hold rows of another table, which are deleted. Short epochs only compress time."""
import concurrent.futures
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1", erase_within="1h")
    c.create("stuck"), c.create("people")
    write(c, "stuck", 0)
    lost, secret = keys(c, "packs/"), "a value that must be erased"
    holders = lambda: [key for key in keys(c, "packs/") if secret.encode() in s3(c, "GET", f"/turntable/{key}")[1]]
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda i: c.append(["stuck", "people"][i % 2], [{"id": i, "val": ["", secret][i % 2]}]).ok(), range(64)))
    assert holders()
    stop(c)
    for key in lost:
        lose(c, key)
    c.parts[c.nodes[0]]["env"].append("TURNTABLE_ERASE_WITHIN=24s")
    start(c, "200ms")
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/people/rows?where=id.ge.0").status == 200, 30)
    expect(wait_until(lambda: not holders(), 30, 1), f"30 s after the delete, with --erase-within 24s, {len(holders())} packs have the deleted value")


main(case)
