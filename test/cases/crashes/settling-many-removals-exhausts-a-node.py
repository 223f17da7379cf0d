# fails: settling took a node of
# takes: 70
"""B9. "No input crashes a node" (docs/guarantees.md), and a node keeps within its --memory. A table may have 50 million keys. Twelve ordinary writes
remove twelve million, and the owner settles them all at once. The contest works in shares, but gathers the graves of all shares, and then copies
them four times. With CONTROL=1 the same rows are no removals."""
import os

from _keyed_common import create_keyed
from harness import Cluster, expect, main, wait_until

WRITES, ROWS, MEMORY_MIB = 12, 1_000_000, 1024


def case():
    c = Cluster("--nodes 1", memory=f"{MEMORY_MIB}MiB")
    create_keyed(c, "t")
    removes = "" if os.environ.get("CONTROL") else "true"
    bodies = ["id,at,_turntable_deleted\n" + "".join(f"{key},1,{removes}\n" for key in range(w * ROWS, (w + 1) * ROWS)) for w in range(WRITES)]
    for body in bodies:
        last = c.call("POST", "/v1/tables/t/rows", body, headers={"Content-Type": "text/csv"}).ok().json()["version"]
    before = c.peak_mib(c.nodes[0])
    assert wait_until(lambda: any(v["kind"] == "settle" and v["version"] > last for v in c.versions("t")), 150, step=1), "it was not settled"
    peak = c.peak_mib(c.nodes[0])
    expect(peak < MEMORY_MIB, f"settling took a node of {MEMORY_MIB} MiB from {before} to {peak} MiB")
    return f"holds, at {peak} MiB"


main(case)
