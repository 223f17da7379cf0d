"""`version=V` is "the table as it was at V" (docs/reading.md). Once rows that were deleted later are erased, it must not answer 200 with the rest,
but 410, unless `partial=true` is given. The short settings only save the 43 to 86 hours."""
from _removal_common import delete, expect_whole_and_then_gone, ids_of
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1", epoch_length="500ms", erase_within="60s")
    c.create("orders")
    had, left = list(range(1000)), list(range(600, 1000))
    version = c.append("orders", [{"id": i} for i in had]).ok().json()["version"]
    deleted = delete(c, "orders", "id.lt.600").ok().json()["version"]
    expect(ids_of(c.call("GET", f"/v1/tables/orders/rows?version={version}")) == had, "the version before a delete is not whole, although nothing is erased yet")
    expect_whole_and_then_gone(c, "orders", version, had, left)
    own = c.call("GET", f"/v1/tables/orders/rows?version={deleted}")
    expect(ids_of(own) == left, f"the delete's own version has lost no row, but got {own.status}")


main(case)
