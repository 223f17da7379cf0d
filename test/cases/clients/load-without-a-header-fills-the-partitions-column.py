# fails: 'depot': 'left at door'
"""reference/load.md: "A directory named COLUMN=VALUE [...] gives that value to each of the file's rows, unless the row has that column itself."

Spark and Hive write partitioned CSV without a header, and without the partition's column. With --no-header, load gives that column the
file's next field. So the partition's value is lost, and all later values land one column too far to the left."""
from _user_files import folder, load
from harness import Cluster, expect, main

RIGHT = [{"parcel": "P1", "depot": "leeds", "note": "left at door"}, {"parcel": "P2", "depot": "leeds", "note": "fragile"}]


def case():
    cluster = Cluster()
    path = folder() / "depot=leeds" / "part-00000.csv"
    path.parent.mkdir()
    path.write_text("P1,left at door\nP2,fragile\n")
    cluster.create("control", parcel="string", note="string", depot="string")
    status, said = load(cluster, "control", path, "--no-header")
    assert (status, cluster.rows("control")) == (0, RIGHT), said
    cluster.create("scans", parcel="string", depot="string", note="string")
    status, said = load(cluster, "scans", path, "--no-header")
    expect(cluster.rows("scans") == (RIGHT if status == 0 else []), f"the table has {cluster.rows('scans')}. load said: {said}")


main(case)
