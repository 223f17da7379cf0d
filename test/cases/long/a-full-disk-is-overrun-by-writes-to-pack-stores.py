# takes: 160
"""docs/reference/stores.md: a full bundled store keeps room for "what deletes and checkpoints write. So deleting or expiring rows frees space once they are erased".
With pack stores, no write needs the main store, so writes go on until their checkpoints have used up that room. All rows are then deleted.
But a checkpoint must store them before any can be erased, so nothing is ever freed. Short epochs only save time.
With CONTROL=1 there are no pack stores."""
import json
import os
import pathlib
import shutil
import subprocess
import tempfile
import time

from harness import Cluster, expect, main, wait_until

DEADLINE = 30


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", disk], check=True)
    flags = "--nodes 1" if os.environ.get("CONTROL") else "--nodes 1 --pack-stores 3"
    c = Cluster(flags, directory=directory, epoch_length="250ms", erase_within=f"{DEADLINE}s")
    c.create("scans")
    depots = c.call("POST", "/v1/tokens", json.dumps([{"name": f"depot-{n}", "right": "append"} for n in range(300)])).ok().json()
    version, late = 0, 0
    for depot in depots:
        full = shutil.disk_usage(disk).free < 256 << 20
        reply = c.append("scans", [{"id": 1, "val": os.urandom(1 << 20).hex()}], token=depot["token"])
        if reply.status == 200:
            version, late = reply.json()["version"], late + full
        time.sleep(0.05)

    def used():
        return shutil.disk_usage(disk).used >> 20

    def delete():
        return c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.1", headers={"Idempotency-Key": "room"}).status == 200

    def erased():
        return c.call("GET", f"/v1/tables/scans/rows?version={version}&limit=1").status == 410
    deleted = wait_until(delete, 20, 1)
    if wait_until(erased, 2 * DEADLINE, 1):
        return f"the rows are erased, and {late} writes were taken while the store was full"
    stuck, gone = used(), erased()
    subprocess.run(["mount", "-o", "remount,size=1500m", disk], check=True)
    assert deleted or wait_until(delete, 20, 1)
    assert wait_until(erased, 2 * DEADLINE, 1)
    expect(gone, f"the main store was full, but took {late} more writes. Twice --erase-within after a delete of all rows "
                 f"{'landed' if deleted else 'was refused'}, it holds {stuck} MiB and none is erased")


main(case)
