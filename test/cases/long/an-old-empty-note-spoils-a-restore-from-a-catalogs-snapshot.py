# fails: a new producer's first write gets .*409
# seconds: 400
# takes: 100
"""docs/recovery.md: with sound stores a restore brings everything back.

08d015a has once erased a dropped table, which left an empty note. After the upgrade, jobs make 4,200 renames, as dbt does in days. Then the catalog is lost,
and the operator carries on from a snapshot of its disk that is seconds old and knows all of that. Every table then refuses every new producer.
With SOURCE=copy the restore has a backup, and a store whose objects were stored anew after it, as in a copy. With SOURCE=backup, the control, it has only the backup."""
import concurrent.futures
import os
import time

from _durability_parts import (
    carry_on_from,
    copy_disk,
    get,
    keys,
    lose_catalog,
    must,
    put,
    start,
    stop,
    tool,
)
from _known_builds import build, migrate
from harness import Cluster, expect, main, wait_until

JOBS, NAMES, SOURCE = 12, 350, os.environ.get("SOURCE", "snapshot")


def case():
    build("08d015a")
    c = Cluster("--nodes 1", epoch_length="200ms", erase_within="24s")
    first_write = lambda table, depot: c.append(table, [{"id": 1}], headers={"Turntable-Producer": depot, "Turntable-Sequence": "1"})
    c.create("tmp"), c.create("scans")
    c.call("DELETE", "/v1/tables/tmp").ok()
    assert wait_until(lambda: "erased a dropped table" in c.log(c.nodes[0]), 90, 0.5)
    time.sleep(2)
    assert migrate(c) and wait_until(lambda: c.call("POST", "/v1/cluster/finish-upgrade").status == 200, 20)

    def job(j):
        c.create(f"tmp_{j}_0")
        for n in range(NAMES):
            while c.call("PATCH", f"/v1/tables/tmp_{j}_{n}", {"name": f"tmp_{j}_{n + 1}"}).status not in (200, 404):
                pass

    with concurrent.futures.ThreadPoolExecutor(JOBS) as jobs:
        list(jobs.map(job, range(JOBS)))
    first_write("scans", "depot-1").ok()
    c.new_token("depot", "read")  # Its answer waits for the settings log.
    copy_disk(c, "catalog-1", "snapshot") if SOURCE == "snapshot" else must(tool(c, "backup", "catalog.backup"))
    time.sleep(3)
    c.append("scans", [{"id": 2}]).ok()
    stop(c)
    if SOURCE == "snapshot":
        carry_on_from(c, "snapshot")
    else:
        for key in keys(c, "dropped-tables/") if SOURCE == "copy" else []:
            put(c, key, get(c, key))
        lose_catalog(c)
        must(tool(c, "restore", "catalog.backup"))
    start(c)
    c.create("never_used")
    answers = {table: first_write(table, "depot-2") for table in ("scans", "never_used")}
    print(answers["scans"].text, "\na reader without a generation gets", c.call("GET", "/v1/tables/scans/rows?after=1").status)
    statuses = {table: answer.status for table, answer in answers.items()}
    expect(set(statuses.values()) == {200}, f"after a restore without a loss, a new producer's first write gets {statuses}")


main(case)
