"""docs/reference/load.md: --skip-totals leaves out the totals, and loads the rows. The customer "Total Logistics" has the same count as the one row above it,
which load takes for a sum. It leaves that row out. The real total is then no sum of the rest, and lands as a row. The control has another count."""
from _loading import load
from harness import Cluster, expect, main

CUSTOMERS = ["Acme", "Total Logistics", "Rice"]


def case():
    c = Cluster("--nodes 1")

    def customers(count):
        return load(c, f"customer,pallets\nAcme,2\nTotal Logistics,{count}\nRice,3\nTotal,{5 + count}\n", "--skip-totals").values("customer")

    assert customers(4) == CUSTOMERS
    got = customers(2)
    expect(got in (None, CUSTOMERS), f"load succeeded with the customers {got}")


main(case)
