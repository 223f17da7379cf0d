"""docs/reference/load.md: the same file again adds nothing "at any time", and load says so. A load that has stopped goes on when it is run again.

The last release's command sent `2027-01-05 08:15` as it was, and nodes take that. This one adds the seconds, so its pieces have other bytes.
It calls every such file changed that the last release has loaded, and no flag finishes one that had stopped. The control has times with seconds."""
import subprocess

from _known_builds import THIS, build
from harness import Cluster, expect, main

ROWS = 200_000


def case():
    c = Cluster("--nodes 1")
    last_release = build("143dcc3b")

    def play(table, time):
        path = c.directory / f"{table}.csv"

        def load(command, last, *flags):
            path.write_text("id,at\n" + "".join(f"{n},{time}\n" for n in [*range(ROWS), last]))
            return subprocess.run([command, "load", path, "--dir", c.directory, *flags], capture_output=True, text=True, check=False).stderr

        c.create(table, id="long", at="timestamp")
        assert "run the same command again" in load(last_release, "bad")
        said = [load(THIS, ROWS, *flags) for flags in ([], ["--same-file"], ["--new"])]
        return [row["id"] for row in c.rows(table, "?columns=id")], said[0]

    assert play("control", "2027-01-05 08:15:00")[0] == list(range(ROWS + 1))
    ids, said = play("scans", "2027-01-05 08:15")
    expect(ids == list(range(ROWS + 1)), f"with times without seconds, the table has {len(ids)} of {ROWS + 1} rows, and load says: {said}")


main(case)
