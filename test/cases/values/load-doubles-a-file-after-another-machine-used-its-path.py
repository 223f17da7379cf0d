"""docs/reference/load.md: a path with other contents is refused without --new or --same-file.
Two machines each load a file of their own from the same path. The first then corrects its first row, and loads the file again."""
import pathlib, subprocess, sys, tempfile
from harness import BINARY, Cluster, expect, main

ON_HOST = "import os, socket, sys; socket.sethostname(sys.argv[1]); os.execv(sys.argv[2], sys.argv[2:])"


def case():
    cluster, path = Cluster("--nodes 1"), pathlib.Path(tempfile.mkdtemp()) / "scans.csv"

    def load(host, *parcels, flags=()):
        path.write_text("".join(f"{line}\n" for line in ["parcel", *parcels]))
        return subprocess.run(["unshare", "--uts", sys.executable, "-c", ON_HOST, host, BINARY, "load", path, *flags, "--dir", cluster.directory]).returncode

    assert load("york", "Y1", "Y2") == load("leeds", "L1", "L2", flags=["--new"]) == 0
    load("york", "Y0", "Y2")
    parcels = [row["parcel"] for row in cluster.rows("scans")]
    expect(parcels.count("Y2") == 1, f"the table has {parcels}")
    expect(load("york", "Y3", "Y4", flags=["--new"]) == 0, "the next day's file is refused")


main(case)
