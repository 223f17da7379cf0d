"""docs/reference/load.md: load skips titles above the header, and empty rows. A spreadsheet has an empty row, and the next one has a remark beside the table.
That row is wider than the header, so load takes it for the header, and all the rows above it for titles. The control has no empty row, and load stops."""
from _loading import load
from harness import Cluster, expect, main

ABOVE, BELOW = "driver,depot,\nAl,Leeds,\nBo,York,\n", "Cy,Hull,late\nDi,Bath,\nEd,Ely,\n"


def case():
    c = Cluster("--nodes 1")
    control, got = load(c, ABOVE + BELOW), load(c, ABOVE + ",,\n" + BELOW)
    assert len(control.rows) == (0 if control.status else 5), control
    expect(got.status or len(got.rows) == 5, f"load succeeded with the columns {[name for name, _ in got.columns]} and {len(got.rows)} of the 5 rows")


main(case)
