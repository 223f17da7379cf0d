# seconds: 600
# takes: 150
"""docs/reference/tables.md: `dropped-tables/ID.erased` "stays for good, with the names that the table has had". docs/reading.md: once another
table has had a name, `after=` needs a generation. docs/reference/clients.md: a named write never lands in two tables.

`scans` is rotated to `scans_old`. Other jobs make 4,200 renames, as dbt does in days. `scans_old` is dropped and erased. Then the catalog
is lost, and restored without a backup."""
import concurrent.futures

from _durability_parts import get, keys, lose_catalog, must, start, stop, tool
from harness import Cluster, expect, main, wait_until

JOBS, NAMES = 12, 350


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="30s")
    c.create("other")
    numbered = {"Turntable-Producer": "depot", "Turntable-Sequence": "1"}
    c.create("scans")
    seen = c.append("scans", [{"id": 1}], headers=numbered).ok().json()["version"]
    c.call("PATCH", "/v1/tables/scans", {"name": "scans_old"}).ok()
    c.create("scans")
    for n in 101, 102, 103:
        c.append("scans", [{"id": n}]).ok()

    def job(j):
        c.create(f"tmp_{j}_0")
        for n in range(NAMES):
            while c.call("PATCH", f"/v1/tables/tmp_{j}_{n}", {"name": f"tmp_{j}_{n + 1}"}).status not in (200, 404):
                pass

    with concurrent.futures.ThreadPoolExecutor(JOBS) as jobs:
        list(jobs.map(job, range(JOBS)))
    c.call("DELETE", "/v1/tables/scans_old").ok()
    assert wait_until(lambda: keys(c, "dropped-tables/2.erased") and not keys(c, "former-names/2."), 120, 0.5)
    print("the note:", get(c, "dropped-tables/2.erased"))

    def answers():
        read, repeat = c.call("GET", f"/v1/tables/scans/rows?after={seen}"), c.append("scans", [{"id": 1}], headers=numbered)
        print(read.status, read.text[:200], "|", repeat.status, repeat.text[:200])
        return read.status, repeat.status

    stop(c), start(c)
    assert answers() == (409, 409)
    stop(c)
    lose_catalog(c)
    must(tool(c, "restore"))
    start(c)
    read, repeat = answers()
    expect((read, repeat) == (409, 409), f"after the restore, a reader of the former table gets {read}, and a repeat of its write gets {repeat}: "
           f"scans has {[row['id'] for row in c.rows('scans')]}")


main(case)
