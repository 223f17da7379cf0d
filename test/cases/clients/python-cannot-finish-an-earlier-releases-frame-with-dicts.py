# needs: python
"""docs/writing.md: a frame that failed part-way, sent again under its name, "adds exactly what is missing". The client of 143dcc3b sent a pandas column of dicts
as a struct, and this one sends text. A node knows a piece by its bytes. So after an upgrade of the client the same rows get key_reused, and the frame stays unfinished.

The control finishes with the client that began."""
import os
import subprocess
import sys
import tempfile

from harness import Cluster, expect, main

ROWS = 100_000
JOB = f"""
import sys, pandas, turntable
url, token, table, last = sys.argv[1:]
frame = pandas.DataFrame({{"id": [*range({ROWS} - 1), int(last)], "val": [{{"text": f"{{i:0200}}"}} for i in range({ROWS})]}})
try:
    print(turntable.Client(url, token).append(table, frame, key="monday"))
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

    def finish(table, client):
        c.create(table, id="int", val="json")
        assert 0 < send(old, table, 1 << 40) < ROWS  # Its last row is bad.
        return send(client, table, ROWS)

    assert finish("control", old) == ROWS
    rows = finish("scans", new)
    expect(rows == ROWS, f"the upgraded client cannot finish the frame: the table has {rows} rows of {ROWS}")


main(case)
