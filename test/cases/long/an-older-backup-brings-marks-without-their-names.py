# seconds: 600
# takes: 150
"""docs/recovery.md: `restore` brings everything back, "however old the backup is".

Jobs use 6,000 temporary names beside 200 tables that are never renamed. The catalog is restored from a backup, and the jobs use 2,400 more names.
Then the operator runs `restore` with the same file and --overwrite."""
import concurrent.futures

from _durability_parts import lose_catalog, must, start, stop, tool
from harness import Cluster, expect, main

TABLES, JOBS = [f"scans_{n * 2654435761 % 2**32:x}" for n in range(200)], 12


def case():
    c = Cluster("--nodes 1")

    def refused(depot):
        first = {"Turntable-Producer": depot, "Turntable-Sequence": "1"}
        answers = {t: [c.append(t, [{"id": 1}], headers=first).status, *(c.call("GET", f"/v1/tables/{t}/rows?{q}=1").status for q in ("version", "after"))] for t in TABLES}
        return {t: a for t, a in answers.items() if a != [200] * 3}

    def rename(first, end):
        def job(j):
            for n in range(first, end):
                while c.call("PATCH", f"/v1/tables/tmp_{j}_{n}", {"name": f"tmp_{j}_{n + 1}"}).status not in (200, 404):
                    pass
        with concurrent.futures.ThreadPoolExecutor(JOBS) as jobs:
            list(jobs.map(job, range(JOBS)))

    for table in TABLES + [f"tmp_{j}_0" for j in range(JOBS)]:
        c.create(table)
    rename(0, 500)
    stop(c)
    must(tool(c, "backup", "catalog.backup"))
    lose_catalog(c)
    must(tool(c, "restore", "catalog.backup"))
    start(c)
    rename(500, 700)
    stop(c), start(c)  # Nodes remember which tables have had a name.
    before = refused("depot-1")
    assert not before, before
    stop(c)
    must(tool(c, "restore", "catalog.backup", "--overwrite"))
    start(c)
    wrong = refused("depot-2")
    expect(not wrong, f"{len(wrong)} of {len(TABLES)} untouched tables refuse a new producer, version=1 and after=1: {list(wrong.items())[:3]}")


main(case)
