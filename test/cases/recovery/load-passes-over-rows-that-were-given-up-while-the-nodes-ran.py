# fails: and load exits with 0
"""docs/writing.md: a load that is run again lands every row once. docs/reference/restore.md: the repeat of a write that was given up is refused.

A growing file is loaded twice. The first load's pack is lost, and given up while the nodes run.
The same command again passes over the lost rows and exits with 0. With CONTROL=1 a restore gives it up."""
import os

from _durability_parts import ids, keys, lose, must, restore_anyway, start, stop
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("scans", id="long")
    file = c.directory / "scans.csv"

    def load(rows: int):
        file.write_text("id\n" + "".join(f"{n}\n" for n in range(rows)))
        return c.cli("load", file, "--same-file")

    load(100).check_returncode()
    first, version = keys(c, "packs/"), c.versions("scans")[-1]["version"]
    load(200).check_returncode()
    stop(c)
    for key in first:
        lose(c, key)
    if os.environ.get("CONTROL"):
        must(restore_anyway(c, "--overwrite"))
    start(c)
    c.call("DELETE", f"/v1/tables/scans/rows?where=_turntable_version.eq.{version}").ok()
    assert len(ids(c, "scans")) == 100

    done = load(200)
    got = sorted(ids(c, "scans"))
    expect(done.returncode or got == list(range(200)), f"the table has {len(got)} of the file's 200 rows, and load exits with 0")


main(case)
