# takes: 30
"""docs/reference/restore.md: "If the store has lost its note of the format together with the catalog, the restore goes on at the newest format".
docs/operating.md: `finish-upgrade` "can't be undone", and a node that comes back on the old release afterwards exits.

A cluster is upgraded from format 5. The store loses its notes of format 6, and the catalog is lost. `restore` finds the note of format 5, goes back to that, and says nothing.
A node of the old release then joins. It can't read a keyed table's removed keys, so a late older row brings one back.
With OLD_BACKUP=1 the restore has the backup from before the upgrade. With CONTROL=1 the store loses nothing."""
import os
import time

from _durability_parts import (
    await_checkpoint,
    ids,
    keys,
    lose,
    lose_catalog,
    must,
    start,
    stop,
    tool,
)
from _known_builds import build, migrate
from _operator_parts import create_keyed
from harness import Cluster, expect, main, wait_until


def case():
    old = build("143dcc3b")
    c = Cluster("--nodes 1", epoch_length="500ms")
    c.cli("backup", c.directory / "before.backup").check_returncode()
    assert migrate(c)
    assert wait_until(lambda: c.call("POST", "/v1/cluster/finish-upgrade").status == 200, 20)
    create_keyed(c, "parcels")
    c.append("parcels", [{"id": 1, "at": 1}, {"id": 2, "at": 1}]).ok()
    c.append("parcels", [{"id": 1, "at": 5, "_turntable_deleted": True}]).ok()
    await_checkpoint(c, "parcels")
    time.sleep(8)
    stop(c)
    for note in [] if os.environ.get("CONTROL") else keys(c, "formats/6"):
        lose(c, note)
    lose_catalog(c)
    restored = tool(c, "restore", *["before.backup"] * bool(os.environ.get("OLD_BACKUP")))
    if "note of the cluster's format" in restored.said:
        return
    must(restored)

    c.parts["node-1"]["argv"][0] = old
    start(c, ready=False)
    if wait_until(lambda: not c.is_running("node-1") or c.await_ready(seconds=0), 30) and not c.is_running("node-1"):
        assert "upgraded beyond" in c.log("node-1"), c.log("node-1")[-600:]
        return
    c.append("parcels", [{"id": 1, "at": 3}]).ok()
    expect(False, f"the restore took the cluster back to format {c.call('GET', '/v1/cluster').json()['format']}, and a node of the old release has joined. "
           f"Key 1 was removed at 5, and after a row at 3 the table has the keys {sorted(ids(c, 'parcels'))}")


main(case)
