"""docs/reference/load.md: with --same-file, "as many rows as it had are passed over, and any further ones land".

The last release's command loads a file, the file grows at its end, and this release's command loads it with the same flags and --same-file.
It checks that the old bytes are still there, and passes over as many rows as the old note counts. But it counts rows by other rules: it knows other
totals, and reads CR CR LF as one line end. So it leaves new rows out, or lands old ones twice, and succeeds. In the controls it has made both loads."""
import collections
import subprocess

from _known_builds import THIS, build
from harness import Cluster, expect, main

FILES = {  # flags, start, growth
    "fees": (["--skip-totals"], "parcel,fee\nP1,$5.10\nP2,$7.00\nTotal,$12.10\n", "P3,$1.00\nP4,$2.00\n"),
    "customers": (["--skip-totals"], "to,parcel,kg\nAl,1,5\nBo,2,7\nTotal Logistics,7,\nCy,9,3\n", "Di,11,4\n"),
    "windows": (["--header"], "parcel\r\r\nP1\r\r\nP2\r\r\n", "".join(f"P{n}\r\r\n" for n in range(3, 9))),
}


def case():
    c = Cluster("--nodes 1")
    last_release = build("143dcc3b")

    def play(table, first_command, flags, start, growth):
        path = c.directory / f"{table}.csv"
        for command, text, more in ((first_command, start, []), (THIS, start + growth, ["--same-file"])):
            path.write_bytes(text.encode())
            done = subprocess.run([command, "load", path, "--dir", c.directory, *flags, *more], capture_output=True, check=not more)
        return None if done.returncode else collections.Counter(row["parcel"] for row in c.rows(table) if row["parcel"])

    wrong = []
    for name, file in FILES.items():
        want, got = play(f"{name}_control", THIS, *file), play(name, last_release, *file)
        assert want and set(want.values()) == {1}, want
        if got is not None:
            wrong += [f"left out {p} of {name}" for p in want if str(p) in file[2] and not got[p]] + [f"doubled {p} of {name}" for p in got if got[p] > 1]
    expect(not wrong, f"after the last release's load, --same-file has {', '.join(wrong)}")


main(case)
