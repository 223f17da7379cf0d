# takes: 50
"""docs/reference/stores.md: "Nodes answer writes with 503 while the main store is full ... `turntable_ready` is then 0".
The gauge is 0 only if the store has no room for one byte. Writes stop as soon as it has none for a write, so a store that they alone
have filled keeps a few bytes, and no alert says that it is full. With CONTROL=1 the disk also shrinks. Short epochs only save time."""
import os
import pathlib
import subprocess
import tempfile
import time

from harness import Cluster, expect, main


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=280m", "disk", disk], check=True)
    c = Cluster("--nodes 1", directory=directory, epoch_length="200ms")
    c.create("scans")
    ready = []
    while len(ready) < 40:
        reply = c.append("scans", [{"id": 1, "val": os.urandom(2 << 20).hex()}])
        if reply.status == 200:
            ready.clear()
        else:
            time.sleep(0.5)
            ready.append("\nturntable_ready 1" in c.call("GET", "/metrics").ok().text)
            if os.environ.get("CONTROL"):
                subprocess.run(["mount", "-o", "remount,size=250m", disk], check=True)
    assert "full" in reply.text, reply.text
    print(ready)
    expect(not all(ready[-10:]), f"every write is refused for a full store, but turntable_ready is 1 in {sum(ready)} of 40 looks: {reply.text}")


main(case)
