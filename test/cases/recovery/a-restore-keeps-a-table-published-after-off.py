# fails: 160 epochs after --off the bucket still has
# takes: 60
"""docs/engines.md: "`--off` deletes the published snapshots."

A table's publishing is turned off, and the nodes are stopped before the next round, which is up to 7.5 s away. The catalog is moved by backup and restore.
The table's location then has its hint and its metadata for good. CONTROL=1 restarts the nodes without the restore."""
import os

from _durability_parts import SHORT, keys, lose_catalog, must, start, stop, tool, write
from harness import Cluster, expect, main, wait_until

FOLDER = "tables/1/iceberg/metadata/"


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1)
    c.cli("publish", "t", "--every", "1m", "--keep", "1d").check_returncode()
    assert wait_until(lambda: len(keys(c, FOLDER)) == 2, 30)
    c.cli("publish", "t", "--off").check_returncode()
    stop(c)
    if not os.environ.get("CONTROL"):
        must(tool(c, "backup", "b"))
        lose_catalog(c)
        must(tool(c, "restore", "b"))
    start(c, SHORT)
    expect(wait_until(lambda: not keys(c, FOLDER), 40, 1), f"160 epochs after --off the bucket still has {keys(c, 'tables/1/iceberg/')}")


main(case)
