"""docs/reference/load.md: "every row lands once". A file is loaded to its end. It is then saved with a value of every row corrected, or without
one of its columns, and loaded again from the same path. That must add nothing, or be refused."""
import pathlib, tempfile
from harness import Cluster, expect, main


def case():
    cluster, root, counts = Cluster("--nodes 1"), pathlib.Path(tempfile.mkdtemp()), {}
    for table, anew in {"corrected": "parcel,grams\nP1,8000\nP2,9000\n", "narrowed": "parcel\nP1\nP2\n"}.items():
        path = root / f"{table}.csv"
        path.write_text("parcel,grams\nP1,8\nP2,9\n")
        assert cluster.cli("load", path).returncode == 0
        path.write_text(anew)
        cluster.cli("load", path)
        counts[table] = len(cluster.rows(table))
    expect(set(counts.values()) == {2}, f"files of 2 rows have left {counts}")


main(case)
