"""`version=V` is "the table as it was at V" (docs/reading.md). Once retention has taken some of its rows, it must not answer 200 with the rest.
It must stay whole, or answer 410 unless `partial=true` is given. The short settings only save time."""
from _removal_common import ago, expect_whole_and_then_gone, retain
from harness import Cluster, main


def case():
    c = Cluster("--nodes 1", epoch_length="500ms", erase_within="60s")
    c.create("scans", id="long", at="timestamptz")
    retain(c, "scans", "at", "12h")
    version = c.append("scans", [{"id": i, "at": ago(12 * 3600 - 2 if i < 600 else 0)} for i in range(1000)]).ok().json()["version"]
    expect_whole_and_then_gone(c, "scans", version, had=list(range(1000)), left=list(range(600, 1000)))


main(case)
