# fails: 'barcode': 350123000000000000
"""reference/values.md: a long refuses a number "whose last digits would have to be guessed". writing.md: "load does not guess".

Excel saves the barcodes 350123000000000017 and 350123000000000024 both as 3.50123E+17. load fills in twelve zeros, so that a long
column gets one barcode twice, which no parcel has."""
from _loading import load
from harness import Cluster, expect, main


def case():
    cluster = Cluster()
    cluster.create("scans", barcode="long", depot="string")
    assert load(cluster, "barcode,depot\n1.2345678901234568e18,Leeds\n", table="scans").status != 0
    got = load(cluster, "barcode,depot\n3.50123E+17,Leeds\n3.50123E+17,York\n", table="scans")
    expect(got.stopped_naming("barcode"), f"{got} {got.rows}")


main(case)
