# fails: a file of 200000 rows left [23]\d{5}
"""writing.md: "If a load stops, run the same command again. Whether it [...] met a bad row that you have since corrected, every row
lands once", and "If a job exports new rows to the same path each day, give it --new."

The day's load stops at a bad row. The row is corrected in a spreadsheet, which also saves 4.50 as 4.5. The same command, with its
--new, then loads the whole file again. Without --new it is refused, as reference/load.md says."""
from _user_files import column, folder, load
from harness import Cluster, expect, main

ROWS, BAD = 200_000, 190_000


def export(charge, bad):
    return "parcel,grams,charge\n" + "".join(f"P{i},{bad if i == BAD else i},{charge}\n" for i in range(ROWS))


def play(cluster, table, charge_as_saved):
    cluster.create(table, parcel="string", grams="int", charge="decimal(9,2)")
    path = folder() / "export.csv"
    path.write_text(export("4.50", "heavy"))
    status, said = load(cluster, table, path, "--new")
    assert status != 0 and column(cluster, table, "parcel"), said
    path.write_text(export(charge_as_saved, 1))
    return *load(cluster, table, path, "--new"), column(cluster, table, "parcel")


def case():
    cluster = Cluster()
    status, said, parcels = play(cluster, "control", "4.50")
    assert status == 0 and len(parcels) == len(set(parcels)) == ROWS, said
    status, said, parcels = play(cluster, "scans", "4.5")
    expect(len(parcels) == len(set(parcels)), f"a file of {ROWS} rows left {len(parcels)}. load said: {said}")
    expect(status != 0 or len(parcels) == ROWS, f"load succeeded, and left only {len(parcels)} rows. It said: {said}")


main(case)
