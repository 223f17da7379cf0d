# needs: readers
# takes: 50
"""docs/recovery.md: "To move to another bucket, stop every node, finish the copy only then, and start the nodes with the new `--store`."
docs/engines.md: a published table is "an ordinary Iceberg table in the bucket", and its newest snapshot "always stays".

The store is moved in that way, here to another prefix, and the old place is emptied. The table's published snapshots still name the old place.
Engines fail on them for as long as the table does not change. CONTROL=1 restarts the nodes without the move."""
import os
import urllib.parse

from _durability_parts import (
    SHORT,
    await_checkpoint,
    get,
    keys,
    lose,
    put,
    set_flag,
    start,
    stop,
    write,
)
from _engines_common import attempt, pyiceberg
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT)
    c.create("t")
    c.cli("publish", "t", "--every", "500ms", "--keep", "7d").check_returncode()
    write(c, "t", 1, 2, 3)
    await_checkpoint(c, "t")

    def read():
        table = pyiceberg(c, "iceberg/published").load_table("default.t")
        assert table.current_snapshot().sequence_number == c.versions("t")[-1]["version"]
        assert sorted(table.scan().to_arrow()["id"].to_pylist()) == [1, 2, 3]

    assert wait_until(lambda: not attempt(read), 30, 0.5), attempt(read)
    stop(c)
    if not os.environ.get("CONTROL"):
        everything = keys(c, "")
        assert len(everything) < 1000
        for key in map(urllib.parse.quote, everything):
            put(c, f"moved/{key}", get(c, key))
            lose(c, key)
        set_flag(c, "--store", c.parts["store"]["url"] + "/turntable/moved")
    start(c)
    assert len(c.rows("t")) == 3
    wait_until(lambda: not attempt(read), 30, 1)
    expect(not (error := attempt(read)), f"60 times `every` after the move, the published table can't be read: {error}")


main(case)
