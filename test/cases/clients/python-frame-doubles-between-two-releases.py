# needs: python
"""docs/writing.md: a frame that failed part-way, sent again under its name, "adds exactly what is missing". This release's client names a producer's pieces P:S/N,
and that of 143dcc3b names them S/N and knows no other. So if a job is retried on a worker that has yet to be upgraded, or after a rollback, its first pieces land again.

The controls finish with the client that began, or with the newer one."""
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
    c, unpacked = Cluster("--nodes 1"), tempfile.mkdtemp()
    subprocess.run(["tar", "-x", "--no-same-owner", "-C", unpacked], input=subprocess.check_output(["git", "archive", "143dcc3b", "python/turntable"]), check=True)
    old, new = f"{unpacked}/python", os.path.abspath("python")

    def send(client, table, last):
        subprocess.run([sys.executable, "-c", JOB, c.url(), c.token, table, str(last)], env={**os.environ, "PYTHONPATH": client}, check=True)
        return c.call("GET", f"/v1/tables/{table}").json()["rows"]

    def finish(table, first, second):
        c.create(table, id="int", val="string")
        assert 0 < send(first, table, 1 << 40) < ROWS  # Its last row is bad.
        return send(second, table, ROWS)

    assert finish("same", new, new) == finish("upgraded", old, new) == ROWS
    rows = finish("scans", new, old)
    expect(rows <= ROWS, f"a frame that both releases' clients sent under one number has {ROWS} rows, and the table has {rows}")


main(case)
