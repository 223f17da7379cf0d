# takes: 105
"""docs/reference/stores.md, of a full disk: "deleting or expiring rows frees space once they are erased".
docs/reference/iceberg.md: "`--erase-within` holds for published snapshots too."

A published table fills the bundled store, and nearly all its rows are deleted. Garbage collection spares the files of the newest published snapshot,
and the full store refuses the few kilobytes of the next one. So the deleted values stay, and no table takes a write again.
With CONTROL=1 the table is not published. Short epochs only compress time."""
import os
import pathlib
import shutil
import subprocess
import tempfile
import time

from _durability_parts import await_checkpoint, keys, write
from harness import Cluster, expect, main, wait_until


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "disk", directory / "store"], check=True)
    c = Cluster("--nodes 1", directory=directory, epoch_length="200ms", erase_within="24s")
    c.create("big")
    c.create("other")
    write(c, "big", *range(16), pad=4_000_000)
    await_checkpoint(c, "big")
    time.sleep(20)  # for all garbage to go
    if not os.environ.get("CONTROL"):
        c.call("PATCH", "/v1/tables/big", {"publish": {"every": "1s", "keep": "1h"}}).ok()
        assert wait_until(lambda: keys(c, "tables/1/iceberg/metadata/version-hint"), 20)
    files = set(keys(c, "tables/1/data/"))

    def fill():
        with open(directory / "store/log-of-something-else", "ab") as f:
            f.write(bytes(max(shutil.disk_usage(directory / "store").free - (255 << 20), 0)))
        time.sleep(3)
        return c.append("other", [{"id": 0}]).status != 200

    assert wait_until(fill, 30)
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/big/rows?where=id.ge.1", headers={"Idempotency-Key": "room"}).status == 200, 20, 1)
    freed = wait_until(lambda: c.append("other", [{"id": 1}]).status == 200, 72, 1)
    left = files & set(keys(c, "tables/1/data/"))
    expect(freed or not left, f"after three times --erase-within, the published table's deleted rows still fill the store: {len(left)} of {len(files)} files are left")
    expect(freed, "the deleted rows are gone, but writes are still refused")


main(case)
