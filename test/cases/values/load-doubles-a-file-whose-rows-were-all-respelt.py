"""docs/reference/load.md: "every row lands once". A file is loaded to its end. A spreadsheet then saves it with every time spelt in another way,
and it is loaded again from the same path. That must add nothing, or be refused."""
import pathlib, tempfile
from harness import Cluster, expect, main


def case():
    cluster, path = Cluster("--nodes 1"), pathlib.Path(tempfile.mkdtemp()) / "scans.csv"
    path.write_text("parcel,at\nP1,2026-03-01T08:15:00\nP2,2026-03-01T08:16:00\n")
    assert cluster.cli("load", path).returncode == 0
    path.write_text(path.read_text().replace("T", " "))
    cluster.cli("load", path)
    rows = len(cluster.rows("scans"))
    expect(rows == 2, f"a file of 2 rows has left {rows}")


main(case)
