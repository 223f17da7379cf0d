# takes: 60
"""docs/reference/restore.md: "A main store whose evidence ends over ten seconds before `--failed-at` counts as a loss."
docs/recovery.md: `restore` "names each loss, changes nothing, and exits with 1", and of a copy of the store, "It names what the copy lacks".

The bucket is saved object by object, as `aws s3 sync` or rclone do. The cluster takes writes for 25 s more, and then loses its catalog and its store.
The operator copies the saved objects into a new bucket, and restores with the right --failed-at. The evidence is the time at which the store
took its markers, which is now that of the copying. The control is a snapshot of the disk from the same moment, which is refused."""
import datetime
import time
import urllib.parse

from _durability_parts import (
    add_copy,
    add_part,
    get,
    ids,
    keys,
    lose_catalog,
    put,
    set_flag,
    start,
    stop,
    tool,
    write,
)
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    write(c, "scans", 0)
    stop(c)
    saved = {key: get(c, key) for key in map(urllib.parse.quote, keys(c, ""))}
    snapshot = add_copy(c, "snapshot", 9100)
    start(c)
    for n in range(1, 26):
        time.sleep(1)
        write(c, "scans", n)
    failed_at = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="seconds")
    c.kill(*c.nodes, "store")
    lose_catalog(c)

    control = tool(c, "restore", "--failed-at", failed_at, store=snapshot)
    assert control.returncode == 1 and "before --failed-at" in control.said

    bucket = add_part(c, "new", "store", 9101)
    for key, body in saved.items():
        put(c, key, body, "new")
    if tool(c, "restore", "--failed-at", failed_at, store=bucket).returncode == 0:
        set_flag(c, "--store", bucket)
        start(c)
        left = ids(c, "scans")
        expect(len(left) == 26, f"with the right --failed-at, restore named no loss on a copy of the bucket, and {len(left)} of 26 acknowledged rows are left")


main(case)
