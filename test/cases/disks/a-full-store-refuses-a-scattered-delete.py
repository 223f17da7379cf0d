"""docs/reference/stores.md: down to 96 MiB a full store "takes what deletes and checkpoints write. So deleting or expiring rows frees space".
But the ids of a delete go into a pack if they take over 8 KiB, and a full store takes no pack. Every setting is at its default.
The delete of neighbouring rows is the control, and so is the same scattered delete once the disk has room."""
import pathlib
import shutil
import subprocess
import tempfile

from harness import Cluster, expect, main, wait_until


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=280m", "disk", disk], check=True)
    c = Cluster("--nodes 1", directory=directory)
    c.create("scans", id="long", depot="int")
    c.append("scans", [{"id": i, "depot": i % 10} for i in range(60_000)]).ok()
    (disk / "log-of-something-else").write_bytes(bytes(30 << 20))
    assert wait_until(lambda: c.append("scans", [{"id": 10**6}]).status != 200, 20, 0.5)

    def delete(where):
        return c.call("DELETE", f"/v1/tables/scans/rows?where={where}", headers={"Idempotency-Key": where})
    assert wait_until(lambda: delete("id.lt.5500").status == 200, 20, 1), delete("id.lt.5500").text
    if wait_until(lambda: delete("depot.eq.3").status == 200, 15, 1):
        return
    refusal, free = delete("depot.eq.3"), shutil.disk_usage(disk).free >> 20
    (disk / "log-of-something-else").unlink()
    assert wait_until(lambda: delete("depot.eq.3").status == 200, 30, 1)
    expect(refusal.status == 200, f"a full store takes a delete of neighbouring rows, but not one of as many scattered rows, with {free} MiB free: {refusal.text}")


main(case)
