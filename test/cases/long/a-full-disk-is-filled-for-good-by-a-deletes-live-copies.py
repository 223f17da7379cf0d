# takes: 235
# seconds: 600
"""docs/reference/stores.md: "deleting or expiring rows frees space once they are erased, unless a file of over about 80 MiB has to be rewritten".
A store still takes writes, and half the rows in its files of 10 MiB are deleted. The live copies for engines then use up the room that is
kept for maintenance. Only erasure frees them, and it has no room to rewrite a file. Short epochs only save time.
With CONTROL=1 the delete takes a twentieth of each file, which is too little for a live copy."""
import base64
import os
import pathlib
import shutil
import subprocess
import tempfile
import time

from _durability_parts import await_checkpoint
from harness import Cluster, expect, main, wait_until

DEADLINE = 60


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "disk", disk], check=True)
    c = Cluster("--nodes 1", directory=directory, epoch_length="250ms", erase_within=f"{DEADLINE}s", file_bytes=12 << 20)
    c.create("scans", depot="int", photo="binary")
    c.create("other")
    for n in range(44):
        # Erasure begins with the oldest files. Those keep more than a live copy has, so no room that the copies leave over is enough.
        unwanted = 2000 if n < 3 or os.environ.get("CONTROL") else 22_000
        rows = "".join(f"{int(i < unwanted)},{base64.b64encode(os.urandom(255)).decode()}\n" for i in range(40_000))
        c.append("scans", "depot,photo\n" + rows, headers={"Content-Type": "text/csv"}).ok()
        await_checkpoint(c, "scans")

    def used():
        return shutil.disk_usage(disk).used >> 20

    def write():
        return c.append("other", [{"id": 1}]).status
    assert wait_until(lambda: used() < 450, 60)  # The garbage has gone.
    before = used()
    subprocess.run(["mount", "-o", f"remount,size={before + 270}m", disk], check=True)
    time.sleep(3)
    assert write() == 200
    c.call("DELETE", "/v1/tables/scans/rows?where=depot.eq.1").ok()
    if wait_until(lambda: used() < before - 8 and write() == 200, 2 * DEADLINE, 1):
        return f"the rows are erased and writes go on, with {used()} MiB in the store"
    stuck, status = used(), write()
    subprocess.run(["mount", "-o", "remount,size=1500m", disk], check=True)
    assert wait_until(lambda: used() < before - 8, 2 * DEADLINE, 1)
    expect(stuck < before and status == 200, f"a delete has grown the store from {before} to {stuck} MiB, and twice --erase-within later "
                                             f"a write to another table gets {status}. Once the disk has grown, {used()} MiB are left")


main(case)
