"""docs/reference/load.md: --skip-totals leaves totals out. A report's only total is out of date, and lands as a row. In the control it is the sum."""
from _loading import load
from harness import Cluster, expect, main

REPORT = "depot,parcel,kg\nLeeds,P1,5\nYork,P2,7\nTotal weight,,{}\n"


def case() -> None:
    c = Cluster("--nodes 1")
    assert load(c, REPORT.format(12), "--total-label", "Total weight").values("depot") == ["Leeds", "York"]
    got = load(c, REPORT.format(90), "--skip-totals")
    expect(got.values("depot") == ["Leeds", "York"] or got.stopped_naming("total"), f"the depots are {got.values('depot')}")


main(case)
