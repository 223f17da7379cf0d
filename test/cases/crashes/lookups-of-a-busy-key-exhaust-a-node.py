# fails: lookups of one key took a node of
"""B9. "No input crashes a node" (docs/guarantees.md), and a node keeps within its --memory. One ordinary write has a million readings of one sensor,
which is one key. Until the table is settled, each lookup of that key holds all its changes, and takes no room for them.
So a few dozen lookups at once take a node of 1 GiB far beyond that. The control has as many rows, under ten thousand keys."""
import concurrent.futures

from harness import Cluster, expect, main

ROWS, LOOKUPS, MEMORY_MIB = 1_000_000, 32, 1024


def peak_after_lookups(keys):
    c = Cluster("--nodes 1", memory=f"{MEMORY_MIB}MiB")
    columns = [{"name": name, "type": "long", "required": True} for name in ("sensor", "at")]
    c.call("PUT", "/v1/tables/t", {"columns": columns, "key": ["sensor"], "newest_by": "at"}).ok()
    body = "sensor,at\n" + "".join(f"{n % keys},{n}\n" for n in range(ROWS))
    c.call("POST", "/v1/tables/t/rows", body, headers={"Content-Type": "text/csv"}).ok()
    with concurrent.futures.ThreadPoolExecutor(LOOKUPS) as pool:
        replies = list(pool.map(lambda _: c.call("GET", "/v1/tables/t/rows?where=sensor.eq.0"), range(LOOKUPS)))
    expect(c.is_running(c.nodes[0]), "the node died")
    for reply in replies:
        expect(reply.status in (429, 503) or reply.lines() == [{"sensor": 0, "at": ROWS - keys}], f"a lookup got {reply.status} {reply.text[:200]}")
    peak = c.peak_mib(c.nodes[0])
    c.down()
    return peak


def case():
    control = peak_after_lookups(10_000)
    assert control < MEMORY_MIB, control
    peak = peak_after_lookups(1)
    expect(peak < MEMORY_MIB, f"{LOOKUPS} lookups of one key took a node of {MEMORY_MIB} MiB to {peak} MiB; with many keys it took {control}")


main(case)
