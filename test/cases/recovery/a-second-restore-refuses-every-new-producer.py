# takes: 80
"""docs/recovery.md: with sound stores a restore brings everything back, "however old the backup is", and "the file is optional".

A table with a retention rule has never been altered, and its history is trimmed. The catalog is lost and restored. The nodes run for some seconds, and
the operator restores once more into an empty catalog, before that table's next checkpoint. Neither restore names a loss. From then on, for good,
the first write of every new producer gets 409 on every table, even on a new one. No table was ever altered, renamed or dropped.
Short epochs only bring the trimming sooner."""

from _durability_parts import LONG, lose_catalog, must, start, stop, tool
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 2", epoch_length="250ms", erase_within="40s")
    first_write = lambda table, depot: c.append(table, [{"id": 1}], headers={"Turntable-Producer": depot, "Turntable-Sequence": "1"})
    c.create("scans")
    c.create("pings", at="timestamptz")
    c.call("PATCH", "/v1/tables/pings", {"retention": {"column": "at", "keep": "24h"}}).ok()
    assert wait_until(lambda: c.append("pings", [{"at": "2020-01-01T00:00:00Z"}]).ok() and c.versions("pings")[0]["version"] > 2, 200, 1)
    stop(c)
    for name in c.nodes:
        c.parts[name]["env"].append("TURNTABLE_ERASE_WITHIN=168h")
    start(c, LONG)

    for n in range(2):
        first_write("scans", f"depot-{n}").ok()
        c.append("pings", [{"at": "2099-01-01T00:00:00Z"}]).ok()
        stop(c)
        lose_catalog(c)
        must(tool(c, "restore", "--keep-retention"))
        start(c)
    c.create("never_used")
    answers = {table: first_write(table, "depot-9") for table in ("scans", "never_used")}
    expect(all(a.status == 200 for a in answers.values()),
           f"after restores without a loss, a new producer's first write gets { {t: a.status for t, a in answers.items()} }: {answers['scans'].text}")


main(case)
