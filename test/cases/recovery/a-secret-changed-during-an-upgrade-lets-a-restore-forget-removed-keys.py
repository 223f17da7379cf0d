"""docs/reference/restore.md: the settings log "has a sealed copy of the key by which keyed tables remember removed keys. If restore can open none,
and has no backup with that key, it says so and needs --accept-loss".

The secret is changed while one node runs 4b71e2c3 and the other still 143dcc3b. That node stores the log's next snapshot, which lacks the sealed copy, and no node logs it again.
The upgrade is finished. After a loss of the catalog, a restore with the right secret takes another key without a word, and the table forgets its removals.
It misses the bug now and then, when the new node happens to store that snapshot. With CONTROL=1 both nodes are upgraded before the secret is changed."""
import os
import shutil
import time

from _durability_parts import stop
from _keyed_common import create_keyed
from _known_builds import build, migrate, restart
from harness import Cluster, expect, main, wait_until


def case():
    tried, _ = build("4b71e2c3"), build("143dcc3b")
    c = Cluster("--nodes 2", epoch_length="500ms")
    create_keyed(c, "t")
    assert restart(c, "node-2", tried)
    if os.environ.get("CONTROL"):
        assert restart(c, "node-1", tried)
    c.token = c.new_token("operator", "admin")

    stop(c), stop(c, *c.names("store"), *c.names("catalog"))
    secret = os.urandom(32).hex()
    (c.directory / "secret").write_text(secret)
    for part in c.parts.values():
        part["env"] = [entry for entry in part["env"] if not entry.startswith("TURNTABLE_SECRET=")] + [f"TURNTABLE_SECRET={secret}"]
    c.start(*c.parts)
    assert c.await_ready()
    time.sleep(8)  # for the snapshot

    assert migrate(c)
    assert wait_until(lambda: c.cli("finish-upgrade", "--url", c.url(), "--token", c.token).returncode == 0, 30)
    time.sleep(2)

    c.append("t", [{"id": 1, "at": 5, "_turntable_deleted": True}]).ok()
    assert wait_until(lambda: any(v["kind"] == "settle" for v in c.versions("t")), 60)
    c.append("t", [{"id": 1, "at": 3}]).ok()
    assert c.rows("t") == []
    c.new_token("depot", "read")  # Its answer waits for the settings log.

    c.down()
    shutil.rmtree(c.directory / "catalog-1")
    done = c.cli("restore")
    if "which keys have been removed" in done.stderr:
        return
    assert done.returncode == 0, done.stderr
    c.up()
    c.append("t", [{"id": 1, "at": 4}]).ok()
    expect(not c.rows("t"), f"the restore named no loss, and a late row has brought a removed key back: {c.rows('t')}")


main(case)
