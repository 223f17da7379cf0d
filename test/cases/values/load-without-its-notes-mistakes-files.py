"""docs/reference/load.md: "every row lands once". Each load runs as on a machine of its own, without the notes of the one before.
A file whose first row has been respelt must not land twice, and another file that looks the same must land or be refused."""
import os, pathlib, tempfile
from harness import Cluster, expect, main


def case():
    cluster, root = Cluster("--nodes 1"), pathlib.Path(tempfile.mkdtemp())

    def load(path, text):
        os.environ["XDG_STATE_HOME"] = tempfile.mkdtemp()
        (root / path).parent.mkdir(exist_ok=True)
        (root / path).write_text(text)
        return cluster.cli("load", root / path).returncode

    assert load("scans.csv", 'parcel\n"P1"\nP2\n') == load("monday/counts.csv", "parcels\n12\n") == 0
    load("scans.csv", "parcel\nP1\nP2\n")
    refused = load("tuesday/counts.csv", "parcels\n12\n")
    scans, counts = len(cluster.rows("scans")), len(cluster.rows("counts"))
    expect(scans == 2 and (refused or counts == 2), f"a file of 2 rows has left {scans}, and two files of one row have left {counts}")


main(case)
