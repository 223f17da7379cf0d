# fails: 2,500 kg was kept as
"""writing.md: "the bytes of each bad row are kept beside the table as a reject". reference/tables.md says to save the records, edit
them, and load them again.

load keeps a bad row with its numbers respelt, so 2,500 kg becomes 2.500. Loaded again with the --decimal-comma that the depot's files
need, it is stored as 2500."""
from _user_files import folder, load, loaded
from harness import Cluster, expect, main


def play(cluster, table, kg):
    cluster.create(table, parcel="string", kg="double", boxes="int")
    path = folder() / "scans.csv"
    path.write_text(f"parcel;kg;boxes\nP1;1,250;1\nP2;{kg};two\n")
    loaded(cluster, table, path, "--decimal-comma", "--bad-rows", "divert")
    records = cluster.cli("rejects", table, "--records").stdout
    corrected = folder() / "corrected.csv"
    corrected.write_text(records.replace("two", "2"))
    load(cluster, table, corrected, "--decimal-comma", "--as", "corrected")
    return records, [row["kg"] for row in cluster.rows(table) if row["parcel"] == "P2"]


def case():
    cluster = Cluster()
    records, stored = play(cluster, "control", "2")
    assert stored == [2], (records, stored)
    records, stored = play(cluster, "scans", "2,500")
    expect(stored in ([], [2.5]), f"2,500 kg was kept as {records!r}, and then stored as {stored}")


main(case)
