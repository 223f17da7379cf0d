"""docs/reference/load.md: "If rows look like totals, it asks for --skip-totals or --keep-totals", and the first leaves them out.

A label such as "Total for South" now counts only if its number is the sum of all rows, or of those since the last total. A second region's is neither.
It lands, even with --skip-totals, and spoils the sums, so the grand total lands too. Nor does load ask about "Total weight" below rounded whole numbers.
The last release knew all of these. The control is the report's first region alone."""
from _loading import load
from harness import Cluster, expect, main

LABEL = "--total-label", "Total for *"
HEADER = "depot,parcel,kg\n"
NORTH = "Leeds,P1,5\nLeeds,P2,7\nTotal for Leeds,,12\nYork,P3,1\nYork,P4,3\nTotal for York,,4\nTotal for North,,16\n"
SOUTH = "Bath,P5,2\nBath,P6,9\nTotal for Bath,,11\nPoole,P7,4\nPoole,P8,6\nTotal for Poole,,10\nTotal for South,,21\n"
ROUNDED = "Leeds,P1,520\nLeeds,P2,713\nYork,P3,118\nTotal weight,,1352\n"


def case():
    c = Cluster("--nodes 1")
    assert load(c, HEADER + NORTH + SOUTH, "--skip-totals").stopped_naming("--total-label")
    assert load(c, HEADER + NORTH + "Total,,16\n", *LABEL).values("kg") == [5, 7, 1, 3]
    report, rounded = load(c, HEADER + NORTH + SOUTH + "Total,,37\n", *LABEL), load(c, HEADER + ROUNDED)
    # A second region's total must be noticed even if it is the only one that has not been named.
    unnamed = load(c, HEADER + NORTH + SOUTH, *(word for name in ("Leeds", "York", "North", "Bath", "Poole") for word in ("--total-label", f"Total for {name}")))
    expect(unnamed.stopped_naming("total for south"), unnamed)
    totals = [row["depot"] for row in report.rows + rounded.rows if row["parcel"] is None]
    expect(not totals, f"named totals have landed as rows: {totals}. The report's 37 kg are {sum(row['kg'] for row in report.rows)} in its table")
    assert len(report.rows) == 8 and rounded.stopped_naming("total")


main(case)
