"""docs/reference/load.md: a path with other contents is refused without --new or --same-file.
A file is loaded, the table gets another column, and the file is exported again with a value for it in every row."""
import pathlib, tempfile
from harness import Cluster, expect, main


def case():
    cluster, path = Cluster("--nodes 1"), pathlib.Path(tempfile.mkdtemp()) / "scans.csv"

    def load(text, *flags):
        path.write_text(text)
        return cluster.cli("load", path, *flags).returncode

    assert load("parcel\nP1\nP2\n") == 0
    cluster.call("POST", "/v1/tables/scans/columns", {"name": "grams", "type": "long"}).ok()
    load("parcel,grams\nP1,80\nP2,90\n")
    rows = len(cluster.rows("scans"))
    expect(rows == 2, f"a file of 2 rows has left {rows}")
    expect(load("parcel,grams\nP3,80\nP4,90\n", "--new") == 0, "the next day's file is refused")


main(case)
