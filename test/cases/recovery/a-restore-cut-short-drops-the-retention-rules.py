"""docs/reference/restore.md: "A restore that is cut short has given up nothing, and can be run again."
docs/recovery.md: `restore` turns each retention rule off, and "prints the `turntable retain` command for each. `--keep-retention` confirms them all in advance."

A restore is killed in its last three seconds, before it has printed anything. It is run again as it advises. That run names no rule,
and with --keep-retention keeps none, so the table's rows never expire again. The control kills it before it has changed the catalog."""
import subprocess
import time

from _durability_parts import keys, lose_catalog, must, start, stop, tool
from harness import BINARY, Cluster, expect, main, wait_until


def play(late):
    c = Cluster("--nodes 1")
    c.create("scans", id="long", at="timestamptz")
    c.cli("retain", "scans", "--column", "at", "--keep", "90d", "--yes").check_returncode()
    stop(c)
    lose_catalog(c)
    markers = keys(c, "rollback-markers/")
    first = subprocess.Popen([BINARY, "restore", "--failed-at", "1h", "--catalog", c.info["catalog"]["endpoints"][0], "--store", c.parts["store"]["url"]],
                             env={"TURNTABLE_SECRET": c.info["secret"]}, stdout=subprocess.PIPE, text=True)
    assert not late or wait_until(lambda: keys(c, "rollback-markers/") != markers, 30)
    time.sleep(0.5)
    first.kill()
    printed = first.communicate()[0]
    again = tool(c, "restore", "--keep-retention")
    if "--overwrite" in again.said:
        again = tool(c, "restore", "--keep-retention", "--overwrite")
    must(again)
    start(c)
    rule = c.call("GET", "/v1/tables/scans").ok().json().get("retention")
    c.down()
    return rule or "turntable retain scans" in printed + again.said


def case():
    assert play(late=False)
    expect(play(late=True), "the table's retention rule is off, and neither run of restore has named it")


main(case)
