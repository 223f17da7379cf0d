# fails: --same-file of a moved and
"""--same-file says that "the file is one that was loaded before, moved, corrected or grown: load only its further rows".

If load finds no earlier load of the file, it ignores the flag, loads every row again, and succeeds. That happens to a file that was
moved and had its first row corrected, and to one that was renamed. A refusal would be right too."""
from _user_files import column, folder, load, loaded, moved
from harness import Cluster, expect, main

TEXT = "parcel,grams\nP1,10\nP2,20\nP3,30\n"


def play(cluster, table, name, text):
    path = folder() / "scans.csv"
    path.write_text(TEXT)
    loaded(cluster, table, path)
    path = moved(path, name)
    path.write_text(text)
    return load(cluster, table, path, "--same-file")[1], column(cluster, table, "parcel")


def case():
    cluster = Cluster()
    said, parcels = play(cluster, "control", "scans.csv", TEXT)
    assert parcels == ["P1", "P2", "P3"], said
    for table, name, text in ("corrected", "scans.csv", TEXT.replace("10", "11")), ("renamed", "scans (1).csv", TEXT):
        said, parcels = play(cluster, table, name, text)
        expect(parcels == ["P1", "P2", "P3"], f"--same-file of a moved and {table} file left {parcels}. load said: {said}")


main(case)
