# seconds: 600
# takes: 130
"""docs/recovery.md: with sound stores a restore brings everything back, and "the file is optional".

Under 143dcc3b a table's column is widened, and other jobs make 4,200 renames. After the upgrade retention trims that table's history.
A restore without a backup names no loss, and then every table refuses every new producer."""
import concurrent.futures

from _durability_parts import lose_catalog, must, start, stop, tool
from _known_builds import build, migrate
from harness import Cluster, expect, main, wait_until

JOBS, NAMES = 12, 350


def case():
    build("143dcc3b")
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="40s")
    first_write = lambda table, depot: c.append(table, [{"id": 1}], headers={"Turntable-Producer": depot, "Turntable-Sequence": "1"})
    old_row = lambda: c.append("pings", [{"at": "2020-01-01T00:00:00Z"}]).ok()
    c.create("pings", at="timestamptz", grams="int")
    c.call("PATCH", "/v1/tables/pings/columns/grams", {"type": "long"}).ok()
    old_row()

    def job(j):
        c.create(f"tmp_{j}_0")
        for n in range(NAMES):
            while c.call("PATCH", f"/v1/tables/tmp_{j}_{n}", {"name": f"tmp_{j}_{n + 1}"}).status not in (200, 404):
                pass

    with concurrent.futures.ThreadPoolExecutor(JOBS) as jobs:
        list(jobs.map(job, range(JOBS)))
    assert wait_until(lambda: any(v["kind"] == "checkpoint" for v in c.versions("pings")), 30)
    assert migrate(c) and wait_until(lambda: c.call("POST", "/v1/cluster/finish-upgrade").status == 200, 20)
    c.call("PATCH", "/v1/tables/pings", {"retention": {"column": "at", "keep": "24h"}}).ok()
    upgraded = old_row().json()["version"]
    assert wait_until(lambda: old_row() and c.versions("pings")[0]["version"] > upgraded, 120, 1)
    c.create("scans")
    first_write("scans", "depot-1").ok()
    stop(c)
    lose_catalog(c)
    must(tool(c, "restore", "--keep-retention"))
    start(c)
    c.create("never_used")
    answers = {table: first_write(table, "depot-2").status for table in ("scans", "never_used")}
    expect(set(answers.values()) == {200}, f"after a restore without a loss, a new producer's first write gets {answers}")


main(case)
