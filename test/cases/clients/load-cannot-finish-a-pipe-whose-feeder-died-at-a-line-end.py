# takes: 10
"""docs/writing.md: "If a load stops, run the same command again. Whether it was killed, lost the cluster, or met a bad row …, every row lands once".

In `feeder | turntable load`, the feeder writes whole lines and is killed half-way. `load` takes that for the end, and lands a short last piece.
The same command then fails for ever, also with --same-file, and the --as that it suggests would double the first half.
In the control the feeder dies in mid-line, and the same command finishes the load."""
import subprocess
import sys

from harness import BINARY, Cluster, expect, main

ROWS = 200_000
FEEDER = """import os, sys
for n in range(int(sys.argv[1])):
    if str(n) == sys.argv[2]:
        os.write(1, sys.argv[3].encode())
        os.kill(os.getpid(), 9)
    os.write(1, b'{"id": %d, "val": "a parcel was scanned"}\\n' % n)
"""


def case():
    cluster = Cluster("--nodes 1")

    def pipe(table, *flags, dies_at=None, last_bytes=""):
        with subprocess.Popen([sys.executable, "-c", FEEDER, str(ROWS), str(dies_at), last_bytes], stdout=subprocess.PIPE) as feeder:
            return subprocess.run([BINARY, "load", "--table", table, "--dir", cluster.directory, *flags], stdin=feeder.stdout, capture_output=True, text=True, check=False)

    def ids(table):
        return [row["id"] for row in cluster.rows(table, "?columns=id")]

    cluster.create("control")
    pipe("control", dies_at=ROWS // 2, last_bytes='{"id"')
    assert pipe("control").returncode == 0 and ids("control") == list(range(ROWS))

    cluster.create("scans")
    pipe("scans", dies_at=ROWS // 2)
    again = pipe("scans")
    if again.returncode:
        pipe("scans", "--same-file")
    got = ids("scans")
    expect(got == list(range(ROWS)), f"the same command can't finish the load of a pipe: {len(got)} of {ROWS} rows have landed, and it says: {again.stderr}")


main(case)
