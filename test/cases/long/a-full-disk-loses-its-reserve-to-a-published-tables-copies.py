# takes: 100
"""docs/reference/stores.md, of a full disk: "deleting or expiring rows frees space once they are erased", and docs/tables.md: within `--erase-within`.
All that the publisher stores may use the reserve. That includes its copies of up to 32 MiB of files that lack an added column, which it makes
anew after each delete or added column, and which stay for `keep`. A few of them leave another table's erasure no room, so the store stays full.
With CONTROL=1 the last release plays it. Short epochs only compress time."""
import os
import pathlib
import shutil
import subprocess
import tempfile
import time

from _durability_parts import await_checkpoint, keys, write
from _known_builds import build
from harness import Cluster, expect, main, wait_until

DEADLINE = 24


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "disk", disk], check=True)
    if os.environ.get("CONTROL"):
        build("143dcc3b")
    c = Cluster("--nodes 1", directory=directory, epoch_length="200ms", erase_within=f"{DEADLINE}s")
    for table, count in ("depots", 7), ("scans", 16):
        c.create(table)
        write(c, table, *range(count), pad=4_000_000)
        await_checkpoint(c, table)
    time.sleep(20)  # for all garbage to go
    c.call("PATCH", "/v1/tables/depots", {"publish": {"every": "1s", "keep": "1h"}}).ok()
    assert wait_until(lambda: keys(c, "tables/1/iceberg/metadata/version-hint"), 20)

    def free():
        return shutil.disk_usage(disk).free

    def fill():
        with open(disk / "log-of-something-else", "ab") as f:
            f.write(bytes(max(free() - (255 << 20), 0)))
        time.sleep(3)
        return c.append("scans", [{"id": 100}]).status != 200

    assert wait_until(fill, 30)
    before = free()
    for n in range(8):
        c.call("POST", "/v1/tables/depots/columns", {"name": f"more{n}", "type": "long"}).ok()
        time.sleep(1.5)
    taken = (before - free()) >> 20
    version = c.call("DELETE", "/v1/tables/scans/rows?where=id.in.[1,4,7,10,13]").ok().json()["version"]
    freed = wait_until(lambda: c.append("scans", [{"id": 100}]).status == 200, 2 * DEADLINE, 1)
    earlier = c.call("GET", f"/v1/tables/scans/rows?version={version - 1}&columns=id").status
    print(f"{taken} MiB were taken, {free() >> 20} are free, and the version before the delete gets {earlier}")
    expect(freed or taken < 100, f"a published table's copies took {taken} MiB of the reserve. Twice --erase-within after another table's delete, "
                                 f"writes are still refused, and a read of the deleted rows gets {earlier}")
    expect(freed, "writes are still refused")


main(case)
