"""docs/reference/load.md, in both releases: with --same-file, "as many rows as it had are passed over, and any further ones land".

The last release's command loads a gzipped CSV and a JSON array. Each is saved again with one more row. The old notes have only a hash of the bytes,
which are no prefix of the new ones, so this release refuses the files from then on. Neither the manual nor the changelog says so. The control is plain CSV."""
import gzip
import json
import subprocess

from _known_builds import THIS, build
from harness import Cluster, expect, main


def csv(rows):
    return ("id,val\n" + "".join(f"{n},x\n" for n in range(rows))).encode()


def case():
    c = Cluster("--nodes 1")
    last_release = build("143dcc3b")

    def grows(table, suffix, contents):
        path = c.directory / f"{table}.{suffix}"
        for command, rows, flags in ((last_release, 2, []), (THIS, 3, ["--same-file"])):
            path.write_bytes(contents(rows))
            subprocess.run([command, "load", path, "--dir", c.directory, *flags], check=not flags)
        return [row["id"] for row in c.rows(table)] == [0, 1, 2]

    assert grows("control", "csv", csv)
    zipped = grows("zipped", "csv.gz", lambda rows: gzip.compress(csv(rows)))
    array = grows("array", "json", lambda rows: json.dumps([{"id": n} for n in range(rows)]).encode())
    expect(zipped and array, f"after an upgrade, --same-file refuses files that have only grown. Loaded the gzip: {zipped}; the array: {array}")


main(case)
