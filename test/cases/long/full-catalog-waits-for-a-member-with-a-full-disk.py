# fails: room was made
"""P83: a full catalog recovers by itself, and one of three members may be lost. One member's disk has no room for the copy that a defragmentation makes.
The nodes take that error for the catalog's, and never clear the alarm."""
from _full_catalog import *


def case():
    disk = pathlib.Path(tempfile.mkdtemp()) / "catalog-3"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "none", disk], check=True)
    c = Full(disk.parent)
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other", "bs=1M"], capture_output=True)
    c.ballast("empty")
    return c.expect_recovery(80, "room was made")


main(case)
