"""docs/reference/load.md: "If rows look like totals, it asks for --skip-totals or --keep-totals". The README excuses only a total that "is no sum".
These last rows are called Summe or Total, and are true sums, in a column of whole numbers too. They land as rows without a word, even with --skip-totals,
because two more of their amounts count as text. So sum(parcels) is doubled. The controls have plain amounts."""
from _loading import load
from harness import Cluster, expect, main

GERMAN = "depot;parcels;net;tax\nKiel;2;5,00 €;1,00 €\nBonn;3;6,00 €;1,20 €\nSumme;5;11,00 €;2,20 €\n"
LEDGER = "depot,parcels,refunds,fees\nLeeds,2,($5.00),($1.00)\nYork,3,($6.00),($1.20)\nTotal,5,($11.00),($2.20)\n"
HOURS = "depot,parcels,driven,waited\nLeeds,2,1:30,0:10\nYork,3,2:00,0:20\nTotal,5,3:30,0:30\n"


def case():
    c, wrong = Cluster("--nodes 1"), []
    plain = LEDGER.replace("(", "").replace(")", "")
    assert load(c, plain).stopped_naming("--skip-totals") and load(c, plain, "--skip-totals").values("parcels") == [2, 3], "the control"
    for name, text in {"euros": GERMAN, "an accountant's negatives": LEDGER, "hours": HOURS}.items():
        for flags in [], ["--skip-totals"]:
            if load(c, text, *flags).values("parcels") == [2, 3, 5]:
                wrong.append(" ".join([name, *flags]))
    expect(not wrong, f"the total landed as a row, and load exited with 0, with: {'; '.join(wrong)}")


main(case)
