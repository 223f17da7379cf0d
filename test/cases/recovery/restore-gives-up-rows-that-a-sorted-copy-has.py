# needs: readers
"""docs/recovery.md: --accept-loss "keeps every row that still has a copy and a known place". A table has a sort order, and the store loses its data file.
An engine still reads every row, from the sorted copy, which also has their ids. The restore gives all of them up, and does not say that a copy has them.
That is kept in set-aside/ for only 21 hours. With CONTROL=1 the store loses the copy instead. Short epochs only bring checkpoints and garbage collection sooner."""
import os

from _durability_parts import ids, keys, lose, restore_anyway, start, stop
from _engines_common import pyiceberg
from harness import Cluster, expect, main, wait_until

ROWS = 60_000


def case():
    c = Cluster("--nodes 1", epoch_length="100ms")
    c.create("t")
    c.call("PATCH", "/v1/tables/t", {"sort_by": ["val"]}).ok()
    c.append("t", [{"id": i, "val": os.urandom(64).hex()} for i in range(ROWS)]).ok()
    assert wait_until(lambda: c.call("GET", "/v1/tables/t").ok().json().get("unsorted_rows", 0) == 0 and c.versions("t")[-1]["kind"] != "append", 60)
    scan = lambda: pyiceberg(c).load_table("default.t").scan()
    copy, = (task.file.file_path.partition("/turntable/")[2] for task in scan().plan_files())
    assert wait_until(lambda: not keys(c, "packs/"), 40)
    files = [key for key in keys(c, "tables/1/data/") if key != copy and key.endswith(".parquet")]
    for key in [copy] if os.environ.get("CONTROL") else files:
        lose(c, key)
    assert os.environ.get("CONTROL") or len(scan().to_arrow()) == ROWS
    stop(c)
    assert restore_anyway(c, "--overwrite").returncode == 0
    start(c)
    left = len(ids(c, "t") or [])
    expect(left == ROWS, f"an engine read all {ROWS} rows from the sorted copy, but the restore kept {left}")


main(case)
