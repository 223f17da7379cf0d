"""Jobs use 6,000 temporary names, as dbt does in a few days, beside forty tables that are never renamed. A restore or an upgrade follows."""
import concurrent.futures
import os

from _durability_parts import lose_catalog, must, start, stop, tool
from _known_builds import build, migrate
from harness import Cluster, expect

TABLES, JOBS, NAMES = [f"scans_{n * 2654435761 % 2**32:x}" for n in range(40)], 12, 500


def check_untouched_tables(upgrade):
    if upgrade:
        build("143dcc3b")
    c = Cluster("--nodes 1")

    def refused(depot):
        first = {"Turntable-Producer": depot, "Turntable-Sequence": "1"}
        answers = {t: [c.append(t, [{"id": 1}], headers=first).status, *(c.call("GET", f"/v1/tables/{t}/rows?{q}=1").status for q in ("version", "after"))] for t in TABLES}
        return {t: a for t, a in answers.items() if a != [200] * 3}

    def job(j):
        c.create(f"tmp_{j}_0")
        for n in range(NAMES):
            while c.call("PATCH", f"/v1/tables/tmp_{j}_{n}", {"name": f"tmp_{j}_{n + 1}"}).status not in (200, 404):
                pass

    for table in TABLES:
        c.create(table)
    with concurrent.futures.ThreadPoolExecutor(JOBS) as jobs:
        list(jobs.map(job, range(JOBS)))
    stop(c), start(c)  # Nodes remember which tables have had a name.
    assert not (before := refused("depot-1")), before

    if upgrade:
        assert migrate(c)
    else:
        stop(c)
        if not os.environ.get("CONTROL"):
            must(tool(c, "backup", "catalog.backup"))
            lose_catalog(c)
            must(tool(c, "restore", "catalog.backup"))
        start(c)
    wrong = refused("depot-2")
    expect(not wrong, f"{len(wrong)} of {len(TABLES)} untouched tables refuse a new producer, version=1 and after=1: {wrong}")
