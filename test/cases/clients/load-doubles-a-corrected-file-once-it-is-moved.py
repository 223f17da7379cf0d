# fails: loading the moved file left
"""reference/load.md: "Other directories don't count, so you may move a file", and "the same file again, at any time: nothing is added".

A file's first row is corrected, and it is loaded with --same-file. Moved into an archive and loaded again, with no byte changed, all
its rows land a second time."""
from _user_files import column, folder, load, loaded, moved
from harness import Cluster, expect, main


def play(cluster, table, first_row):
    path = folder() / "scans.csv"
    path.write_text("parcel,grams\nP1,10\nP2,20\n")
    loaded(cluster, table, path)
    path.write_text(f"parcel,grams\n{first_row}\nP2,20\nP3,30\n")
    loaded(cluster, table, path, "--same-file")
    assert column(cluster, table, "parcel") == ["P1", "P2", "P3"]
    return load(cluster, table, moved(path))[1], column(cluster, table, "parcel")


def case():
    cluster = Cluster()
    said, parcels = play(cluster, "control", "P1,10")
    assert parcels == ["P1", "P2", "P3"], said
    said, parcels = play(cluster, "scans", "P1,11")
    expect(parcels == ["P1", "P2", "P3"], f"loading the moved file left {parcels}. load said: {said}")


main(case)
