# takes: 80
"""docs/reference/stores.md: a full store still "takes what deletes and checkpoints write". docs/reference/storage.md: packs go some minutes after their upload.
A backlog for 200 tables arrives, whose rows need at most four fifths of the bundled store's room. So once the load has stopped,
checkpoints must free the packs, and writes must go on. The short epochs after the load only save time.
With CONTROL=1 the store and the backlog are smaller, so that all the checkpoints fit into its reserve."""
import os
import pathlib
import shutil
import subprocess
import tempfile
import time

from _durability_parts import start, stop
from harness import Cluster, expect, main, wait_until

TABLES = [f"t{n}" for n in range(200)]
ROOM, RESERVE = 240 if os.environ.get("CONTROL") else 800, 256  # in MiB


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={ROOM + RESERVE}m", "disk", disk], check=True)
    c = Cluster("--nodes 1", directory=directory)
    for table in [*TABLES, "other"]:
        c.create(table)

    def row():
        return {"id": 1, "val": os.urandom(10_000).hex()}
    for n in range(ROOM // 5):  # 4 MB each
        lines = [line for table in TABLES for line in ({"_turntable_write": {"table": table, "key": f"key-{n}"}}, row())]
        reply = c.call("POST", "/v1/writes", lines)
        if reply.status != 200 or any(answer["status"] != 200 for answer in reply.lines()):
            print("refused:", next((line for line in reply.text.splitlines() if "detail" in line), reply.text)[:300])
            break
    print(f"{n * 4} MB were written")
    stop(c)
    start(c, "500ms")
    time.sleep(15)  # Until the checkpoints begin, the store may have room.

    def used():
        return shutil.disk_usage(disk).used >> 20
    if wait_until(lambda: used() < 0.9 * ROOM and c.append("other", [row()]).status == 200, 45, 1):
        return f"writes go on, with {used()} MiB in the store"
    stuck, refusal = used(), c.append("other", [row()])
    subprocess.run(["mount", "-o", "remount,size=2000m", disk], check=True)
    assert wait_until(lambda: used() < 0.9 * ROOM, 90), f"the rows do need {used()} MiB"
    expect(refusal.status == 200, f"120 epochs after the load the store still holds {stuck} MiB, and a write gets {refusal.status}. "
                                  f"Once its disk has grown, the same rows take {used()} MiB of the former {ROOM}")


main(case)
