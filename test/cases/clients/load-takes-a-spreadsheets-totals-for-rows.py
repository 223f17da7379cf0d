# fails: totals landed as rows
"""reference/load.md: "If rows look like totals, it asks for --skip-totals or --keep-totals."

These totals land as rows, even with --skip-totals, so that sums over the table are doubled: the Total Row of an Excel table, which
counts a column of text; a total beside an amount of money; a total of rounded numbers; and subtotals below an empty cell."""
from _loading import load
from harness import Cluster, expect, main

FILES = {
    "a total that counts a column of text": "parcel,grams,depot\nP1,1200,Leeds\nP2,80,York\nP3,14500,Hull\nTotal,15780,3\n",
    "a total with an amount of money": "parcel,depot,grams,charge\nP1,Leeds,1200,£4.50\nP2,York,80,£12.25\nP3,Hull,14500,£7.10\nTotal,,15780,£23.85\n",
    "a total of rounded numbers": "parcel,kg\nP1,1.33\nP2,1.33\nP3,1.33\nTotal,4.00\n",
    "subtotals below an empty cell": "depot,parcel,grams\nLeeds,P1,1200\nLeeds,,80\nLeeds Total,,1280\nYork,P3,5\nYork,P4,6\nYork Total,,11\nGrand Total,,1291\n",
}


def totals(got):
    return [row for row in got.rows if "Total" in str(row)]


def case():
    cluster = Cluster()
    plain = "parcel,grams,depot\nP1,1200,Leeds\nP2,80,York\nP3,14500,Hull\nTotal,15780,\n"
    assert load(cluster, plain).stopped_naming("--skip-totals") and len(load(cluster, plain, "--skip-totals").rows) == 3
    landed = {(what, *flags): found for what, text in FILES.items() for flags in ([], ["--skip-totals"]) if (found := totals(load(cluster, text, *flags)))}
    expect(not landed, f"totals landed as rows: {landed}")


main(case)
