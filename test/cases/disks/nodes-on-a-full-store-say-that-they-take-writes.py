# fails: every write has got 503 from a full store, but /readyz says 200
"""docs/reference/api.md: /readyz says "whether this node takes writes", as does turntable_ready. docs/guarantees.md gives it 5 s.
A node probes the store with an empty object, which a full store still takes. Every setting is at its default.
The control is a disk so full that it refuses empty objects too."""
import pathlib
import subprocess
import tempfile
import time

from harness import Cluster, expect, main, wait_until


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (disk := directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=280m", "disk", disk], check=True)
    c = Cluster(directory=directory)
    c.create("scans")
    c.append("scans", [{"id": 1}]).ok()
    subprocess.run(["mount", "-o", "remount,size=250m", disk], check=True)
    assert wait_until(lambda: c.append("scans", [{"id": 2}]).status == 503, 20, 0.5)
    ready = []
    for _ in range(15):
        time.sleep(1)
        assert c.append("scans", [{"id": 3}]).status == 503
        ready.append(c.call("GET", "/readyz").status)
    gauge = next(line for line in c.call("GET", "/metrics").text.splitlines() if line.startswith("turntable_ready"))
    subprocess.run(["mount", "-o", "remount,size=12m", disk], check=True)
    assert wait_until(lambda: c.append("scans", [{"id": 4}]).status != 200 and c.call("GET", "/readyz").status == 503, 20, 0.5)
    expect(200 not in ready[5:], f"for 15 s every write has got 503 from a full store, but /readyz says 200: {ready}, and {gauge}")


main(case)
