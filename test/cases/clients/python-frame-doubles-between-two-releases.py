# needs: python
"""docs/guarantees.md: a repeat adds nothing. The clients of 143dcc3b and 4b71e2c3 begin a producer's frame under other names than this one. If a job that failed part-way is
retried on a worker with the other client, its first pieces must not land again, and the client that began must still be able to finish."""
import os
import subprocess
import sys
import tempfile

from harness import Cluster, expect, main

ROWS = 200_000
JOB = f"""
import sys, pyarrow, turntable
url, token, table, last = sys.argv[1:]
frame = pyarrow.table({{"id": [*range({ROWS} - 1), int(last)], "val": [f"{{i:0200}}" for i in range({ROWS})]}})
try:
    print(turntable.Client(url, token).append(table, frame, producer="depot-9", sequence=41))
except (turntable.PartlyWritten, turntable.Refused) as error:
    print(error)
"""


def case():
    c = Cluster("--nodes 1")
    for release in "143dcc3b", "4b71e2c3":
        beside(c, release)


def beside(c, release):
    unpacked = tempfile.mkdtemp()
    subprocess.run(["tar", "-x", "--no-same-owner", "-C", unpacked], input=subprocess.check_output(["git", "archive", release, "python/turntable"]), check=True)
    old, new = f"{unpacked}/python", os.path.abspath("python")

    def send(client, table, last):
        subprocess.run([sys.executable, "-c", JOB, c.url(), c.token, table, str(last)], env={**os.environ, "PYTHONPATH": client}, check=True)
        return c.call("GET", f"/v1/tables/{table}").json()["rows"]

    for table, first, second in (f"upgraded_{release}", old, new), (f"rolled_back_{release}", new, old):
        c.create(table, id="int", val="string")
        begun = send(first, table, 1 << 40)  # Its last row is bad.
        assert 0 < begun < ROWS
        rows = send(second, table, ROWS), send(first, table, ROWS)
        expect(rows == (begun, ROWS), f"{table} had {begun} of a frame's {ROWS} rows. After the other client and then the first, it had {rows}")


main(case)
