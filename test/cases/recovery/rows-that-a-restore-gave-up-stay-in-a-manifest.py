# takes: 100
"""docs/reference/restore.md: of a lost data file's rows, "the rest are deleted". docs/reference/tables.md: by the deadline, deleted values
"are in no object of the store. That includes … bounds in manifests".

A restore gives up a lost data file. No round of erasure follows, so the file's bounds stay in an older manifest, which is kept for its part of the history.
A user's own delete of the row does not help, since it finds nothing. With CONTROL=1 the file is not lost, and that delete removes the row."""
import os
import time

from _durability_parts import (
    await_checkpoint,
    keys,
    lose,
    must,
    restore_anyway,
    s3,
    start,
    stop,
)
from harness import Cluster, expect, main, wait_until

VALUE = "Zebedee-Quill"


def case():
    c = Cluster("--nodes 1", epoch_length="200ms", erase_within="30s")

    def holders():
        return [key for key in keys(c, "tables/") if VALUE.encode() in s3(c, "GET", f"/turntable/{key}")[1]]

    c.create("people")
    c.append("people", [{"id": 1, "val": VALUE}]).ok()
    await_checkpoint(c, "people")
    time.sleep(15)  # for its pack to go
    stop(c)
    for key in [] if os.environ.get("CONTROL") else keys(c, "tables/1/data/"):
        lose(c, key)
    must(restore_anyway(c, "--overwrite"))
    start(c)
    c.call("DELETE", "/v1/tables/people/rows?where=id.eq.1").ok()
    c.append("people", [{"id": 2, "val": "Ann"}]).ok()
    assert c.rows("people") == [{"id": 2, "val": "Ann"}]
    expect(wait_until(lambda: not holders(), 75, 2), f"after 75 s, the value of a row that the restore has deleted is still in {holders()}. The deadline is 30 s")


main(case)
