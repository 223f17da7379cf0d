"""docs/reference/load.md: an inferred type holds all its values "with every digit". A table's types are inferred on one machine.
A load from another, which has no note of that, must keep 02134 or refuse it."""
import os, tempfile
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    assert cluster.cli("load", "--table", "towns", stdin="zip\n10001\n").returncode == 0
    os.environ["XDG_STATE_HOME"] = tempfile.mkdtemp()
    cluster.cli("load", "--table", "towns", stdin="zip\n02134\n")
    expect({"zip": 2134} not in cluster.rows("towns"), "02134 has landed as 2134")


main(case)
