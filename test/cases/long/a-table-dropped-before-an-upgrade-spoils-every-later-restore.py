# seconds: 600
# takes: 130
"""B5, O12: the backup is optional.

Under 143dcc3b jobs make 4,200 renames, as dbt does in days, and then `scans_tmp` is renamed `scans_old` and dropped. It is erased after the upgrade. Its history was whole,
and the catalog had both of its names. So after a restore without a backup, no table may refuse a new producer.
With CONTROL=1 the drop comes after the upgrade."""
import concurrent.futures
import os
import time

from _durability_parts import (
    await_checkpoint,
    get,
    keys,
    lose_catalog,
    must,
    start,
    stop,
    tool,
    write,
)
from _known_builds import build, migrate
from harness import Cluster, expect, main, wait_until

JOBS, NAMES, CONTROL = 12, 350, os.environ.get("CONTROL")


def case():
    build("143dcc3b")
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="40s")
    first_write = lambda table, depot: c.append(table, [{"id": 1}], headers={"Turntable-Producer": depot, "Turntable-Sequence": "1"})
    c.create("scans_tmp")

    def job(j):
        c.create(f"tmp_{j}_0")
        for n in range(NAMES):
            while c.call("PATCH", f"/v1/tables/tmp_{j}_{n}", {"name": f"tmp_{j}_{n + 1}"}).status not in (200, 404):
                pass

    def rename():
        c.call("PATCH", "/v1/tables/scans_tmp", {"name": "scans_old"}).ok()
        write(c, "scans_old", 1)
        await_checkpoint(c, "scans_old")

    with concurrent.futures.ThreadPoolExecutor(JOBS) as jobs:
        list(jobs.map(job, range(JOBS)))
    def drop():
        c.call("DELETE", "/v1/tables/scans_old").ok()
        time.sleep(8)  # for the drop's checkpoint

    rename()
    if not CONTROL:
        drop()
    assert migrate(c) and wait_until(lambda: c.call("POST", "/v1/cluster/finish-upgrade").status == 200, 20)
    assert not keys(c, "dropped-tables/1.erased")
    if CONTROL:
        drop()
    assert wait_until(lambda: keys(c, "dropped-tables/1.erased") and not keys(c, "tables/1/"), 120, 0.5)
    print("the note:", get(c, "dropped-tables/1.erased"))
    c.create("pings")
    first_write("pings", "depot-1").ok()
    stop(c)
    lose_catalog(c)
    must(tool(c, "restore"))
    start(c)
    c.create("never_used")
    answers = {table: first_write(table, "depot-2").status for table in ("pings", "never_used")}
    expect(set(answers.values()) == {200}, f"after a restore without a loss, a new producer's first write gets {answers}")


main(case)
