# takes: 110
"""After a minute of 400 writes a second on a store as slow as S3, all nodes are killed and the catalog loses its disks. Within 60 s of the empty catalog's start,
every table must have a new write acknowledged, and no acknowledged write may be lost. All the time counts: a restore, a second with --accept-loss
if the first asks for that, and the nodes' start."""
import concurrent.futures
import time

from _durability_parts import keys, lose_catalog, restore_anyway
from _steady_load import Load
from harness import Cluster, expect, main, wait_until

LIMIT = 60


def case():
    c = Cluster("--nodes 3 --catalog-members 3 --store-profile s3")
    load = Load(c, rate=400, tables=40)
    time.sleep(60)
    c.kill(*c.nodes, *c.names("catalog"))
    load.stop()
    acknowledged = [w for w in load.writes if w.version]
    assert len(acknowledged) > 50 * load.rate, f"only {len(acknowledged)} writes were acknowledged before the fault"

    began = time.monotonic()

    def took():
        return time.monotonic() - began

    def takes_writes(n, table):
        return wait_until(lambda: c.append(table, [{"id": -1}], key="afterwards", node=n, timeout=10).status == 200, LIMIT - took())

    lose_catalog(c)
    done = restore_anyway(c)
    expect(done.returncode == 0, f"the restore fails: {done.said[-300:]}")
    expect(took() < LIMIT, f"the restore ended after {took():.0f} s")
    c.start(*c.nodes)
    with concurrent.futures.ThreadPoolExecutor(len(load.tables)) as pool:
        written = all(pool.map(takes_writes, range(len(load.tables)), load.tables))
    outage = took()
    expect(written and outage < LIMIT, f"no writes {LIMIT} s after the empty catalog's start")

    found = {}
    for table in load.tables:
        for row in c.rows(table, "?columns=id,_turntable_version"):
            found.setdefault((table, row["id"]), []).append(row["_turntable_version"])
    wrong = sum(found.get((w.table, w.id)) != [w.version] for w in acknowledged)
    expect(not wrong, f"{wrong} of {len(acknowledged)} acknowledged writes are lost, doubled or in another version")
    return f"every table took a write after {outage:.0f} s, and {len(keys(c, 'set-aside/'))} objects were set aside"


main(case)
