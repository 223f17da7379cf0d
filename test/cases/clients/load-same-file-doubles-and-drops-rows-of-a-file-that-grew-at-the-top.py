# fails: a file with P1 to P5, sorted
"""load says of a changed file: "If it is the same file, corrected or grown, give --same-file", and that flag is to "load only its
further rows".

An export that is sorted newest first, or by parcel, does not grow at its end. --same-file passes over the new rows, loads old ones
a second time, and succeeds. A refusal would be right too."""
from _user_files import column, folder, load, loaded
from harness import Cluster, expect, main


def play(cluster, table, before, after):
    path = folder() / "scans.csv"
    path.write_text("parcel,grams\n" + "".join(f"P{i},{i}0\n" for i in before))
    loaded(cluster, table, path)
    path.write_text("parcel,grams\n" + "".join(f"P{i},{i}0\n" for i in after))
    return *load(cluster, table, path, "--same-file"), sorted(column(cluster, table, "parcel"))


def case():
    cluster = Cluster()
    everything = ["P1", "P2", "P3", "P4", "P5"]
    status, said, parcels = play(cluster, "control", [1, 2, 3], [1, 2, 3, 4, 5])
    assert (status, parcels) == (0, everything), said
    for table, before, after in ("newest_first", [3, 2, 1], [5, 4, 3, 2, 1]), ("by_parcel", [1, 3, 5], [1, 2, 3, 4, 5]):
        status, said, parcels = play(cluster, table, before, after)
        right = everything if status == 0 else sorted(f"P{i}" for i in before)
        expect(parcels == right, f"a file with P1 to P5, sorted {table}, left {parcels}. load said: {said}")


main(case)
