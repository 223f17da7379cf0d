# fails: the first row became the columns \['Leeds', 'North'\]
"""docs/writing.md: load "does not guess". A file of plain words has no header, and its first row is lost to the columns' names. The control says --no-header."""
from _loading import load
from harness import Cluster, expect, main

DEPOTS = "Leeds,North\nBath,South\nHull,East\n"


def case() -> None:
    c = Cluster("--nodes 1")
    assert len(load(c, DEPOTS, "--no-header").rows) == 3
    got = load(c, DEPOTS)
    expect(len(got.rows) == 3 or got.stopped_naming("header"), f"the first row became the columns {[name for name, _ in got.columns]}")


main(case)
