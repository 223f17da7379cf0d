"""docs/reference/load.md: --skip-totals leaves out the totals, and loads the rows. "Total Logistics" has the count of the one row above it, and is left out.
The real total, "Total pallets", is then no sum, and lands. Only a bare "Total" stops that. The control has another count."""
from _loading import load
from harness import Cluster, expect, main

CUSTOMERS = ["Acme", "Total Logistics", "Rice"]


def case():
    c = Cluster("--nodes 1")

    def customers(count):
        return load(c, f"customer,pallets\nAcme,2\nTotal Logistics,{count}\nRice,3\nTotal pallets,{5 + count}\n", "--total-label", "Total pallets").values("customer")

    assert customers(4) == CUSTOMERS
    got = customers(2)
    expect(got in (None, CUSTOMERS), f"load succeeded with the customers {got}")


main(case)
