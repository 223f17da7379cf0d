"""docs/recovery.md: after the loss of the newest manifest only "the deletes that only it knew are undone".
Two rows are deleted, and a manifest lists them as removed. A restore loses nothing. The store then loses the first manifest that is written after it.
The one before is sound, but the next restore passes over it, because it is from before the first restore."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT)
    c.create("t")
    c.append("t", [{"id": i} for i in range(4)]).ok()
    c.call("DELETE", "/v1/tables/t/rows?where=id.in.[1,2]").ok()
    await_checkpoint(c, "t")
    stop(c)
    must(tool(c, "restore", "--overwrite"))
    start(c)
    c.append("t", [{"id": 10}, {"id": 11}]).ok()
    await_checkpoint(c, "t")
    stop(c)
    assert len(manifests := keys(c, "tables/1/manifests/")) == 2
    lose(c, manifests[-1])
    must(tool(c, "restore", "--overwrite", "--accept-loss"))
    start(c)
    rows = ids(c, "t")
    expect(rows == [0, 3, 10, 11], f"the table had [0, 3, 10, 11] and has {rows}, although a sound manifest knew that 1 and 2 were deleted")


main(case)
