"""docs/reference/stores.md: with less than 256 MiB free, the store answers puts with 507, and keeps the rest for "what deletes and checkpoints write".
The lasting keys for engines may write anywhere under `staging/`, and the store takes a key such as `staging/tables/1/data/x` for the data file
of a cluster whose prefix is `staging/`. The control is the same upload under another name."""
import pathlib
import subprocess
import tempfile

from _durability_parts import s3, write
from harness import Cluster, expect, main, wait_until


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "disk", disk], check=True)
    c = Cluster("--nodes 1", directory=directory)
    c.create("scans")
    write(c, "scans", 1, 2)
    subprocess.run(["mount", "-o", "remount,size=150m", disk], check=True)
    assert wait_until(lambda: c.append("scans", [{"id": 3}]).status != 200, 20, 0.5)
    keys = c.info["store"]
    keys["access_key"], keys["secret_key"] = keys["engine_access_key"], keys["engine_secret_key"]
    assert s3(c, "PUT", "/turntable/staging/mine/data/x.parquet", bytes(1000))[0] == 507
    taken = 0
    for size in 1 << 17, 1 << 10:
        while s3(c, "PUT", f"/turntable/staging/tables/1/data/{taken}.parquet", bytes(size))[0] == 200:
            taken += size
    delete = c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.1")
    expect(not taken, f"an engine's keys put {taken >> 20} MiB into a full store's reserve, and a delete then gets {delete.status}")


main(case)
