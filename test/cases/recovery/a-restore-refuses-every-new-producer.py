# takes: 60
"""docs/recovery.md: with sound stores a restore brings everything back, and "the file is optional". Brief: clients never see a conflict.

One table has a retention rule, has once been altered, and that version has since been trimmed from its history. The catalog is lost and restored,
and the restore names no loss. From then on, for good, the first write of every new producer gets 409 "another table has had this name":
on every table, even one that is created afterwards under a name that was never used. No table was ever dropped or renamed.
With CONTROL=1 the table is not altered. Short epochs only bring the trimming sooner."""
import os

from _durability_parts import lose_catalog, must, start, stop, tool
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster(epoch_length="250ms", erase_within="40s")
    first_write = lambda table, depot: c.append(table, [{"id": 1}], headers={"Turntable-Producer": depot, "Turntable-Sequence": "1"})
    c.create("scans")
    c.create("pings", at="timestamptz", grams="int")
    if not os.environ.get("CONTROL"):
        c.call("PATCH", "/v1/tables/pings/columns/grams", {"type": "long"}).ok()
    c.call("PATCH", "/v1/tables/pings", {"retention": {"column": "at", "keep": "24h"}}).ok()

    def trimmed():
        c.append("pings", [{"at": "2020-01-01T00:00:00Z"}]).ok()
        return c.versions("pings")[0]["version"] > 2
    assert wait_until(trimmed, 200, 1)
    first_write("scans", "depot-1").ok()

    stop(c)
    lose_catalog(c)
    must(tool(c, "restore", "--keep-retention"))
    start(c)
    c.create("never_used")
    answers = {table: first_write(table, "depot-2") for table in ("scans", "never_used")}
    expect(all(a.status == 200 for a in answers.values()),
           f"after a restore without a loss, a new producer's first write gets { {t: a.status for t, a in answers.items()} }: {answers['scans'].text}")


main(case)
