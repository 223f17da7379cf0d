"""docs/recovery.md: with sound stores, a restore brings back every acknowledged write. The catalog is lost while the bundled store is full.
With pack stores, the restore first puts a scratch object among the main store's packs, which a full store refuses. It then advises
replacing a pack store. No node can run meanwhile, so nothing can be read or deleted. With CONTROL=1 there are no pack stores."""
import os
import pathlib
import shutil
import subprocess
import tempfile
import time

from _durability_parts import ids, lose_catalog, must, start, tool, write
from harness import Cluster, expect, main


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", disk], check=True)
    c = Cluster("--nodes 1" if os.environ.get("CONTROL") else "--nodes 1 --pack-stores 3", directory=directory)
    c.create("t")
    write(c, "t", 1, 2, 3)
    subprocess.run(["mount", "-o", "remount,size=250m", disk], check=True)
    time.sleep(3)
    c.kill(*c.nodes)
    lose_catalog(c)
    first, free = tool(c, "restore"), shutil.disk_usage(disk).free >> 20
    subprocess.run(["mount", "-o", "remount,size=300m", disk], check=True)
    time.sleep(3)
    if first.returncode:
        must(tool(c, "restore"))
    start(c)
    assert ids(c, "t") == [1, 2, 3]
    expect(first.returncode == 0, f"the restore fails with {free} MiB free: {first.said}")


main(case)
