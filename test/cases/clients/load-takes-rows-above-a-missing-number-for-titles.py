"""docs/reference/load.md: load skips titles above the header, and empty rows. The row after an empty one has a remark beside it, and n/a for its number.
load takes it for the header, and the real header and the rows above for titles. The control has a number there, and load stops."""
from _loading import load
from harness import Cluster, expect, main

SHEET = "driver,boxes,\nAl,1,\nBo,2,\n,,\nCy,{},late\nDi,4,\nEd,5,\n"


def case():
    c = Cluster("--nodes 1")
    control, got = load(c, SHEET.format(3)), load(c, SHEET.format("n/a"))
    assert len(control.rows) == (0 if control.status else 5), control
    expect(got.status or len(got.rows) == 5, f"load succeeded with the columns {[name for name, _ in got.columns]} and {len(got.rows)} of the 5 rows")


main(case)
