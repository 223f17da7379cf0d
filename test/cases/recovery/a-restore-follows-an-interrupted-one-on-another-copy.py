# takes: 40
"""docs/reference/restore.md: "A restore that is cut short has given up nothing, and can be run again."
docs/recovery.md: without --accept-loss, `restore` "names each loss, changes nothing, and exits with 1".

The catalog is lost. The operator restores with --accept-loss on a copy of the store that lacks one pack, and interrupts that in its last seconds.
They restore again with --overwrite, an up-to-date backup and the real store, which has everything. That must bring back all rows, or say that the catalog
comes from another copy. Instead it says that the store has lost a manifest which it never had, and advises --accept-loss, which deletes the rows.
In the control the first restore is left to finish, and the second is refused even with --accept-loss."""
import signal
import subprocess

import _durability_parts as parts
from harness import BINARY, Cluster, expect, main, wait_until


def play(cut):
    c = Cluster("--nodes 1")
    c.create("scans")
    parts.write(c, "scans", 0, 1)
    before = set(parts.keys(c, "packs/"))
    parts.write(c, "scans", 2)
    its_packs = set(parts.keys(c, "packs/")) - before
    parts.write(c, "scans", 3, 4)
    parts.stop(c)
    parts.must(parts.tool(c, "backup", "catalog.backup"))
    copy = parts.add_copy(c, "copy", 9100)
    for key in its_packs:
        parts.lose(c, key, "copy")
    parts.lose_catalog(c)

    markers = parts.keys(c, "rollback-markers/", "copy")
    first = subprocess.Popen([BINARY, "restore", "catalog.backup", "--accept-loss", "--catalog", ",".join(c.info["catalog"]["endpoints"]), "--store", copy],
                             env={"TURNTABLE_SECRET": c.info["secret"]}, cwd=c.directory)
    if cut:
        assert wait_until(lambda: parts.keys(c, "rollback-markers/", "copy") != markers, 60, 0.02)
        first.send_signal(signal.SIGINT)
    assert (first.wait(60) != 0) == cut

    left = None
    if parts.restore_anyway(c, "catalog.backup", "--overwrite").returncode == 0:
        parts.start(c)
        left = parts.ids(c, "scans") or []
    c.down()
    return left


def case():
    assert play(cut=False) in (None, [0, 1, 2, 3, 4])
    left = play(cut=True)
    expect(left in (None, [0, 1, 2, 3, 4]), f"a restore with a sound store and backup followed an interrupted one on a copy: the ids {left} of 0 to 4 are left")


main(case)
