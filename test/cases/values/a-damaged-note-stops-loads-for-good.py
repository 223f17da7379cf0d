"""docs/reference/load.md: "anything, with a new --as NAME" is loaded. The store damages the notes of a load.
The file may be refused from then on, but its owner must be able to go on, and no row may land twice."""
import pathlib, re, subprocess, tempfile
from harness import Cluster, expect, main


def case():
    cluster, path = Cluster("--nodes 1"), pathlib.Path(tempfile.mkdtemp()) / "scans.csv"

    def load(text, *flags):
        path.write_text(text)
        try:
            return cluster.cli("load", path, *flags, timeout=20).returncode
        except subprocess.TimeoutExpired:
            return 1

    assert load("parcel\nP1\nP2\n") == 0
    (log,) = (cluster.directory / "store/log").iterdir()
    with open(log, "r+b") as file:
        notes = [found.start() for found in re.finditer(rb'\{"producer":"load-', file.read())]
        for at in notes:
            file.seek(at)
            file.write(b"?")
    assert notes
    load("parcel\nP0\nP2\n")
    refused = load("parcel\nP3\n", "--as", "tuesday") or load("parcel\nP4\n")
    parcels = [row["parcel"] for row in cluster.rows("scans")]
    expect(not refused and parcels == ["P1", "P2", "P3", "P4"], f"the later files exited with {refused}, and the table has {parcels}")


main(case)
