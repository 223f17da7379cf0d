"""docs/reference/storage.md: "If the data file itself is lost, a restore makes it again from the sorted copy."
docs/recovery.md: --accept-loss "keeps every row that still has a copy and a known place".

A table with a sort order gets its rows from Kafka. The store loses its data file, and the catalog is lost too. The restore reads the sorted copy
without Kafka's columns, and fails, even with --accept-loss. So no table of the cluster comes back. With CONTROL=1 the rows come by HTTP.
Short epochs only bring checkpoints and garbage collection sooner."""
import os

from _durability_parts import ids, keys, lose, lose_catalog, start, stop, tool, write
from _ingest_kafka import Connection, batch
from harness import Cluster, expect, main, wait_until

ROWS = 5000


def case():
    c = Cluster("--nodes 1", epoch_length="100ms")
    c.create("t")
    c.create("other")
    write(c, "other", 1)
    c.call("PATCH", "/v1/tables/t", {"sort_by": ["val"]}).ok()
    rows = [{"id": i, "val": os.urandom(600).hex()} for i in range(ROWS)]
    if os.environ.get("CONTROL"):
        c.append("t", rows).ok()
    else:
        assert Connection(c).deliver("t", batch(rows)) == 0
    assert wait_until(lambda: any(".sorted." in key for key in keys(c, "tables/1/data/")) and not c.call("GET", "/v1/tables/t").ok().json().get("unsorted_rows"), 40)
    assert wait_until(lambda: not keys(c, "packs/"), 40)
    stop(c)
    for key in keys(c, "tables/1/data/"):
        if key.endswith(".parquet") and ".sorted." not in key:
            lose(c, key)
    lose_catalog(c)
    done = tool(c, "restore", "--accept-loss")
    expect(done.returncode == 0, f"no table can be restored, even with --accept-loss: {done.said}")
    start(c)
    expect(ids(c, "other") == [1] and c.rows("t") == rows, "the restored rows differ")


main(case)
