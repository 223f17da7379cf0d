# fails: with a title that names a column
"""reference/load.md: load skips "titles above the header".

A report begins with the line "depot,Leeds" and an empty row. load passes over that to create the table. It then
takes that line for the header, since depot is now a column, and refuses the file."""
from _loading import load
from harness import Cluster, expect, main

TABLE = "parcel,depot,grams\nP1,Leeds,1200\nP2,Leeds,80\n"


def case():
    cluster = Cluster()
    clean = load(cluster, TABLE)
    assert load(cluster, f"site,Leeds,\n,,\n{TABLE}").equals(clean)
    got = load(cluster, f"depot,Leeds,\n,,\n{TABLE}")
    expect(got.equals(clean), f"with a title that names a column, {got}")


main(case)
