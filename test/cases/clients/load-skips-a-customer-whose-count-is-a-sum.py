"""docs/reference/load.md: --skip-totals leaves only totals out. "Total Logistics" has the sum of the two rows above it. In the control it has another."""
from _loading import load
from harness import Cluster, expect, main

REPORT, CUSTOMERS = "customer,pallets\nAcme,1\nBolt,1\nTotal Logistics,{}\nRice,3\n", ["Acme", "Bolt", "Total Logistics", "Rice"]


def case() -> None:
    c = Cluster("--nodes 1")
    assert load(c, REPORT.format(4), "--skip-totals").values("customer") == CUSTOMERS
    got = load(c, REPORT.format(2), "--skip-totals")
    expect(got.values("customer") == CUSTOMERS or got.stopped_naming("total"), f"the customers are {got.values('customer')}")


main(case)
