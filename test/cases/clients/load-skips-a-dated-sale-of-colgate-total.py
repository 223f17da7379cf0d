"""docs/writing.md: `load` does not guess. A whole row, with a date and a time like every other and no gap, is taken for a total because its product is
"Colgate Total" and 1 + 2 = 3. `load` stops and advises --skip-totals, which leaves the sale out. 22ea3aea loaded all four rows, with and without that flag.
The control sells 4 units."""
from _loading import load
from harness import Cluster, expect, main

SALES = """day,time,product,units
2027-01-04,08:15,Oral-B,1
2027-01-04,08:20,Sensodyne,2
2027-01-04,09:05,Colgate Total,{}
2027-01-05,10:00,Aquafresh,5
"""


def case():
    c = Cluster("--nodes 1")
    assert len(load(c, SALES.format(4), "--skip-totals").rows) == 4
    got = load(c, SALES.format(3), "--skip-totals")
    expect(got.status != 0 or len(got.rows) == 4, got)


main(case)
