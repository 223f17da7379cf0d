"""O18, R12: after a restore, a table that may have lost versions has a new generation, so a reader that resumes gets 409.

A table is dropped by mistake, and the mirror's last cut has it so. It is brought back and takes writes, which a reader gets. The region is lost.
The operator repeats the undrop (docs/second-region.md, step 7), and the table gets the very generation that it had in the lost region.
The reader resumes with 200, and passes over acknowledged rows. With CONTROL=1 the last cut is taken after the undrop."""
import os

from _durability_parts import add_part, write
from _regions import fail_over, lose_the_region, mirror_once
from harness import GENERATION, Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    c.create("scans")
    write(c, "scans", 0)
    c.call("DELETE", "/v1/tables/scans").ok()
    if not os.environ.get("CONTROL"):
        mirror_once(c, copy)
    c.cli("undrop", "scans").check_returncode()
    if os.environ.get("CONTROL"):
        mirror_once(c, copy)
    write(c, "scans", 1, 2, 3, 4, 5)
    read = c.call("GET", "/v1/tables/scans/rows").ok()
    version, generation = read.headers["Turntable-Version"], read.headers[GENERATION]
    lose_the_region(c)

    fail_over(c, copy)
    if not os.environ.get("CONTROL"):
        done = c.cli("undrop", "scans")
        assert done.returncode == 0, done.stderr
    write(c, "scans", *range(100, 110))
    resumed = c.call("GET", f"/v1/tables/scans/rows?after={version}", headers={GENERATION: generation})
    print(generation, version, resumed.status, resumed.headers.get(GENERATION), resumed.text)
    missed = sorted(set(range(100, 110)) - {row["id"] for row in resumed.lines()}) if resumed.status == 200 else []
    expect(not missed, f"the reader resumes after version {version} of generation {generation} with 200, and never gets the acknowledged rows {missed}")


main(case)
