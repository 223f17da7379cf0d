"""docs/writing.md: "every row lands once", and `load` "does not guess". The README admits that --skip-totals leaves a row out only if its number "happens to be a sum".
Here the row `Colgate Total,5,` is no sum, and the file's own total counts it. It is left out because it has its column's first empty field, and load exits with 0."""
from _loading import load
from harness import Cluster, expect, main

FILE = "product,units,bay\nSoap,4,12\nBrush,7,15\nColgate Total,5,{}\nTowel,2,9\nTotal,18,\n"


def case():
    c, products = Cluster("--nodes 1"), ["Soap", "Brush", "Colgate Total", "Towel"]
    assert load(c, FILE.format("31"), "--skip-totals").values("product") == products, "the control"
    got = load(c, FILE.format(""), "--skip-totals")
    expect(got.status or got.values("product") == products, f"a product's row is missing: {got} {got.values('product')}")


main(case)
