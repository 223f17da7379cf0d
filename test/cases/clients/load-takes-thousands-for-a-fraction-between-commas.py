# fails: 1\.200 and 3\.050 grams became \[1\.2, 3\.05\]
"""docs/writing.md: load "does not guess". Every number of a file has a point for thousands, and commas separate its fields. The control says --decimal-comma."""
from _loading import load
from harness import Cluster, expect, main

WEIGHTS = "parcel,grams\nP1,1.200\nP2,3.050\n"


def case() -> None:
    c = Cluster("--nodes 1")
    assert load(c, WEIGHTS, "--decimal-comma").values("grams") == [1200, 3050]
    got = load(c, WEIGHTS)
    expect(got.values("grams") == [1200, 3050] or got.stopped_naming("1.200"), f"1.200 and 3.050 grams became {got.values('grams')}")


main(case)
