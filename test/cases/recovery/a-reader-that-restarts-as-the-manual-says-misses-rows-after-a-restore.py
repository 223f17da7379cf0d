"""R11, R12, Y18: a reader gets every row once, or an error. docs/recovery.md, "After a restore", says where one that gets 409 goes on.

Only the catalog is lost, and the restore loses nothing. A table with a retention rule still gets a new generation, so its readers get 409. The only version
that `restore` prints is the table's last. A reader that had not yet got the last writes must not restart from there.
With CONTROL=1 the table has no rule, so the reader gets no 409 and goes on from its own version."""
import os
import pathlib
import re

from _durability_parts import lose_catalog, must, start, tool
from harness import GENERATION, Cluster, expect, main


def case() -> None:
    assert "from its own version, or from the one that `restore` prints if that is lower" in pathlib.Path("docs/recovery.md").read_text(), "the step has changed"
    c = Cluster("--nodes 1")
    c.create("scans", id="long", at="timestamptz")
    if not os.environ.get("CONTROL"):
        c.cli("retain", "scans", "--column", "at", "--keep", "720h", "--yes").check_returncode()
    c.append("scans", [{"id": 0}]).ok()
    read = c.call("GET", "/v1/tables/scans/rows").ok()
    for n in range(1, 6):
        c.append("scans", [{"id": n}]).ok()
    c.kill(*c.nodes)
    lose_catalog(c)
    said = must(tool(c, "restore")).said
    assert "WARNING" not in said
    start(c)
    c.append("scans", [{"id": 6}]).ok()

    resumed = c.call("GET", f"/v1/tables/scans/rows?after={read.headers['Turntable-Version']}", headers={GENERATION: read.headers[GENERATION]})
    if resumed.status == 409:
        print(resumed.text)
        printed = min(int(re.search(r"^scans +- +(\d+)", said, re.MULTILINE)[1]), int(read.headers["Turntable-Version"]))
        resumed = c.call("GET", f"/v1/tables/scans/rows?after={printed}", headers={GENERATION: c.call("GET", "/v1/tables/scans").ok().headers[GENERATION]})
    got = [row["id"] for row in read.lines() + resumed.ok().lines()]
    expect(got == list(range(7)), f"the restore has lost nothing, and the reader has got {got} of the rows 0 to 6, with no error")


main(case)
