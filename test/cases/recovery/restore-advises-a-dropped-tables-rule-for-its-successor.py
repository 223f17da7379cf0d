"""docs/recovery.md, after a restore: "Turn the retention rules on again ... It prints the `turntable retain` command for each."
docs/guarantees.md: data that was confirmed as saved is never lost.

A table with a short retention rule was dropped, and its name now belongs to a table without a rule. `restore` prints a command for the dropped table's rule
too, by that name. Run as printed, it sets the rule on the new table, whose rows then expire. The control's new table has another name."""
import re
import shlex
import shutil

from _durability_parts import SHORT, ids
from harness import Cluster, expect, main, wait_until


def play(successor):
    c = Cluster("--nodes 1", epoch_length=SHORT)
    c.create("scans", id="long", at="timestamptz")
    c.cli("retain", "scans", "--column", "at", "--keep", "1d", "--yes").check_returncode()
    c.call("DELETE", "/v1/tables/scans").ok()
    c.create(successor, id="long", at="timestamptz")
    c.append(successor, [{"id": 1, "at": "2020-01-01T00:00:00Z"}]).ok()
    c.down()
    shutil.rmtree(c.directory / "catalog-1")
    (restored := c.cli("restore")).check_returncode()
    c.up()
    for command in re.findall(r"(?m)^ +turntable (retain .*)", restored.stdout):
        c.cli(*shlex.split(command), "--yes")
    wait_until(lambda: ids(c, successor) == [], 5)
    left = ids(c, successor)
    c.down()
    return left


def case():
    assert play("other") == [1]
    expect(play("scans") == [1], "after the commands that restore has printed, a table that never had a rule has lost its row")


main(case)
