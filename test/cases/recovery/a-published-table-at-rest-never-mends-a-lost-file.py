# needs: readers
# takes: 50
"""docs/reference/restore.md: "A lost ... copy for engines is no loss, and needs no flag." docs/engines.md, of published snapshots: "The newest always stays."
docs/recovery.md: `verify` "names each version or object that is wrong".

The store loses the manifest list of a published table's newest snapshot. `verify` passes, and `restore` finds nothing to mend. Engines fail on the table
for as long as it does not change. CONTROL=1 loses nothing."""
import os

from _durability_parts import (
    SHORT,
    await_checkpoint,
    lose,
    restore_anyway,
    start,
    stop,
    tool,
    write,
)
from _engines_common import attempt, pyiceberg
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT)
    c.create("t")
    c.cli("publish", "t", "--every", "500ms", "--keep", "7d").check_returncode()
    write(c, "t", 1)
    await_checkpoint(c, "t")
    load = lambda: pyiceberg(c, "iceberg/published").load_table("default.t")

    def read():
        assert load().current_snapshot().sequence_number >= c.versions("t")[-1]["version"] and len(load().scan().to_arrow()) == 1

    assert wait_until(lambda: not attempt(read), 30, 0.5), attempt(read)
    key = load().current_snapshot().manifest_list.split("/", 3)[3]
    stop(c)
    if not os.environ.get("CONTROL"):
        lose(c, key)
    checked = tool(c, "verify")
    restore_anyway(c, "--overwrite")
    start(c)
    wait_until(lambda: not attempt(read), 30, 1)
    expect(not (error := attempt(read)), f"verify exits with {checked.returncode}, and 60 times `every` after the restore the table can't be read: {error}")


main(case)
