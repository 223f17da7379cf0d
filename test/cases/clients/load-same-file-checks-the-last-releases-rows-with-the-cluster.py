"""docs/reference/load.md: with --same-file, rows are passed over only if they are those that have landed.

The last release's command loads a gzipped file of several writes, and then a further row of it. This release must refuse the file
if it has grown at its top or in its last write, and must load the new rows if it has grown at its end."""
import gzip
import subprocess

from _known_builds import THIS, build
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    last_release, rows = build("143dcc3b"), list(range(1, 6001))

    def load(command, table, ids, *flags):
        path = c.directory / f"{table}.csv.gz"
        path.write_bytes(gzip.compress(("id,val\n" + "".join(f"{n},{'x' * 1000}\n" for n in ids)).encode(), mtime=len(flags)))
        return subprocess.run([command, "load", path, "--dir", c.directory, *flags], check=False).returncode == 0

    for table, had in ("once", rows), ("twice", [*rows, 6001]):
        assert load(last_release, table, rows) and load(last_release, table, had, "--same-file")
        for shifted in [0, *had], [*had[:-1], 0, had[-1]]:
            expect(not load(THIS, table, shifted, "--same-file"), f"{table}: a file whose rows have moved was taken for the same")
        expect(load(THIS, table, [*had, 7000], "--same-file"), f"{table}: a file that has only grown was refused")
        expect([row["id"] for row in c.rows(table)] == [*had, 7000], f"{table}: rows are missing or doubled")


main(case)
