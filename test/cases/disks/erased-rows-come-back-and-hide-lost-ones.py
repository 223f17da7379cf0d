# needs: readers
"""docs/recovery.md: a restore names what it loses, and after a lost manifest only "the deletes that only it knew are undone".
Two rows are deleted and erased, and the file that had them awaits garbage collection. Two more are written. The store loses their file and the newest manifest.
The restore takes the garbage in the place of the file that the sound manifest before lists. So the erased rows are back, and hide the lost ones."""
import io, pyarrow.parquet
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT, erase_within="30s")
    files = lambda: {key: pyarrow.parquet.read_table(io.BytesIO(get(c, key)))["id"].to_pylist() for key in keys(c, "tables/1/data/")}
    c.create("t")
    c.append("t", [{"id": i} for i in range(4)]).ok()
    await_checkpoint(c, "t")
    c.call("DELETE", "/v1/tables/t/rows?where=id.in.[1,2]").ok()
    assert wait_until(lambda: [0, 3] in files().values(), 60)
    time.sleep(1)
    await_checkpoint(c, "t")
    c.append("t", [{"id": 10}, {"id": 11}]).ok()
    await_checkpoint(c, "t")
    stop(c)
    print(held := files(), keys(c, "tables/1/manifests/"))
    lose(c, keys(c, "tables/1/manifests/")[-1])
    for key, rows in held.items():
        if 10 in rows and not os.environ.get("ONLY_MANIFEST") or 1 in rows and os.environ.get("NO_GARBAGE"):
            lose(c, key)
    said = tool(c, "restore", "--overwrite").said + must(tool(c, "restore", "--overwrite", "--accept-loss")).said
    start(c)
    rows = ids(c, "t")
    expect(10 in rows or "in no data file" in said, f"the table had [0, 3, 10, 11] and has {rows}. The restore named no row as lost, and {'some' if 'are back' in said else 'none'} as back")
    expect(1 not in rows, f"the table has {rows}, although a sound manifest knew that 1 and 2 were gone")


main(case)
