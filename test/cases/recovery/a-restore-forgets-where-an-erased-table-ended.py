# takes: 40
"""docs/reference/kafka.md: "A jump passes over one or two million offsets", and over billions only "after a restore with a loss, or if the name's
last table was erased before format 6 or is long forgotten". docs/recovery.md: `restore` brings everything back, and "the file is optional".

A table is dropped and erased. The catalog is lost, and restored without a backup and without a loss. The next table of that name starts at an offset
of hundreds of billions, which a Spark stream with `maxOffsetsPerTrigger` never gets across. With CONTROL=1 the restore has a fresh backup."""
import os

from _durability_parts import keys, lose_catalog, must, start, stop, tool
from _kafka_wire import Wire
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="200ms", erase_within="24s")
    c.create("scans")
    c.append("scans", [{"id": 1}]).ok()
    c.call("DELETE", "/v1/tables/scans").ok()
    assert wait_until(lambda: "erased a dropped table" in c.log("node-1") and not keys(c, "tables/1/"), 90)
    c.create("other")
    c.call("POST", "/iceberg/rw/v1/namespaces", {"namespace": ["north"]}).ok()  # An erasure waits only 2 s for the settings log, and this waits longer.
    stop(c)
    backup = ["catalog.backup"] if os.environ.get("CONTROL") else []
    must(tool(c, "backup", "catalog.backup"))
    lose_catalog(c)
    assert "WARNING" not in must(tool(c, "restore", *backup)).said
    start(c)
    c.create("scans")
    c.append("scans", [{"id": 2}]).ok()
    end = max(answer[2] for answer in Wire(c, 0).offsets("scans", -1).values())
    print("the new table ends at", end)
    expect(end < 10_000_000, f"after a restore that lost nothing, the offsets of scans jump from 1 to {end:,}")


main(case)
