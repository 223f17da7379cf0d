"""`load` needs a time that grows with the square of a run of carriage returns in a quoted field. The control has line feeds in their place."""
import pathlib
import subprocess
import tempfile
import time

from harness import Cluster, expect, main

COUNT, PATIENCE = 100_000, 30


def case():
    c = Cluster("--nodes 1")

    def loads(table, filler):
        path = pathlib.Path(tempfile.mkdtemp()) / "notes.csv"
        path.write_bytes(b'id,val\n1,"a' + filler + b'b"\n2,c\n')
        c.create(table)
        began = time.monotonic()
        try:
            done = c.cli("load", "--table", table, path, timeout=PATIENCE)
        except subprocess.TimeoutExpired:
            return False
        print(f"{table}: {time.monotonic() - began:.1f} s")
        assert done.returncode == 0 and len(c.rows(table)) == 2, done.stderr
        return True

    assert loads("feeds", b"\n" * COUNT) and loads("few", b"\r" * (COUNT // 10))
    expect(loads("returns", b"\r" * COUNT), f"load had not finished a file of 100 kB after {PATIENCE} s")


main(case)
