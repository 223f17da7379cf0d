# fails: 1200, 80 and 14500 were stored as
"""writing.md: "Look at [rejects], and send them again once the table fits them", and "load does not guess".

A file with decimal commas has a column that the table lacks, so --bad-rows divert keeps its rows as rejects. After add-column,
--resend stores that column's 1.200 as 1.2 and deletes the rejects. The load had been told that 1.200 is 1200."""
from _user_files import column, folder, load, loaded
from harness import Cluster, expect, main

FLAGS = "--decimal-comma", "--bad-rows", "divert"


def case():
    cluster = Cluster()
    path = folder() / "trips.csv"
    path.write_text("parcel;kg;metres\nP1;1,5;1.200\nP2;2,25;80\nP3;3;14.500\n")
    cluster.create("control", parcel="string", kg="double", metres="double")
    loaded(cluster, "control", path, *FLAGS)
    assert column(cluster, "control", "metres") == [1200, 80, 14500]

    cluster.create("trips", parcel="string", kg="double")
    load(cluster, "trips", path, *FLAGS)
    assert cluster.cli("add-column", "trips", "metres:double").returncode == 0
    said = cluster.cli("rejects", "trips", "--resend").stdout
    metres = column(cluster, "trips", "metres")
    expect(set(metres) <= {1200, 80, 14500}, f"1200, 80 and 14500 were stored as {metres}. --resend said: {said}")


main(case)
