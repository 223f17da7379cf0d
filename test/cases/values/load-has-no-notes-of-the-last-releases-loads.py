"""docs/reference/load.md: "every row lands once", and an inferred type changes no value. These requests are what the `load` of 08d015a sent, which kept no notes.
The file is then saved without its quotes and loaded again, and another file has a code with a leading zero. Each must be right, or be refused."""
import hashlib, pathlib, tempfile
from harness import Cluster, expect, main

TEXT = 'parcel,zip\n"P1",10001\n'
SERIES = "load-" + hashlib.sha256(rb'"" "scans.csv" "\"P1\",10001"').hexdigest()[:32]


def case():
    cluster, root = Cluster("--nodes 1"), pathlib.Path(tempfile.mkdtemp())

    def after_an_old_load(table, name, text, *flags):
        cluster.create(table, parcel="string", zip="long")
        cluster.append(table, TEXT, headers={"Content-Type": "text/csv", "Turntable-Series": SERIES, "Turntable-Sequence": "1"}).ok()
        (root / name).write_text(text)
        cluster.cli("load", "--table", table, root / name, *flags)
        return [row["zip"] for row in cluster.rows(table)]

    assert after_an_old_load("same", "scans.csv", TEXT) == [10001]
    respelt = after_an_old_load("respelt", "scans.csv", TEXT.replace('"', ""))
    edited = after_an_old_load("edited", "scans.csv", TEXT.replace("P1", "p1"))
    expect(edited == [10001], f"the edited file has left {edited}")
    coded = after_an_old_load("coded", "more.csv", "parcel,zip\nP2,02134\n", "--new")
    expect(respelt == [10001] and 2134 not in coded, f"the respelt file has left {respelt}, and 02134 has left {coded}")


main(case)
