# takes: 130
"""docs/reference/stores.md, of a full disk: "Down to 96 MiB it takes what deletes and checkpoints write. So deleting or expiring rows frees space once they are erased".

With pack stores, nothing refuses writes when the main store is full, so their checkpoints use up the room that is kept for deletes. All rows of the table
are then deleted, but its next checkpoint must first store the deleted rows of its tail, and never can. So nothing is erased, and the store stays full.
With CONTROL=1 there are no pack stores. Short epochs only compress time."""
import os
import pathlib
import shutil
import subprocess
import tempfile

from _durability_parts import await_checkpoint, keys, write
from harness import Cluster, expect, main, wait_until


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", directory / "store"], check=True)
    c = Cluster("--nodes 1" if os.environ.get("CONTROL") else "--nodes 1 --pack-stores 3", directory=directory, epoch_length="200ms", erase_within="24s")

    def free():
        return shutil.disk_usage(directory / "store").free

    c.create("scans")
    write(c, "scans", 0, pad=4_000_000)
    await_checkpoint(c, "scans")
    (directory / "store/log-of-something-else").write_bytes(bytes(free() - (250 << 20)))
    taken = sum(c.append("scans", [{"id": n, "val": os.urandom(2_000_000).hex()}]).status == 200 for n in range(1, 101))
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/scans/rows?where=id.ge.0", headers={"Idempotency-Key": "room"}).status == 200, 20, 1)
    expect(wait_until(lambda: not keys(c, "tables/1/data/"), 72, 1),
           f"with pack stores, the full store let {taken} more writes in. Three times --erase-within after all rows were deleted, "
           f"it still has {len(keys(c, 'tables/1/data/'))} data files, and {free() >> 20} MiB free")


main(case)
