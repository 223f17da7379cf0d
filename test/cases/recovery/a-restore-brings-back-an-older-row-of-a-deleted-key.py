"""docs/reference/tables.md: deletes "go by the rows that a read shows, and no older row of the key comes back".
docs/reference/restore.md: if a list of removed rows is lost, "the rows of large deletes are back".

A key is written, replaced, and deleted by a delete of that one row. The store loses the list with the ids of replaced rows. After `restore --accept-loss`
the delete still holds for the newer row, but the key is back with its older value. No user has made a large delete. CONTROL=1 loses nothing."""
from _durability_parts import SHORT, await_checkpoint
from _operator_parts import lose_lists_and_restore, replace_a_third
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT)
    path = f"/v1/tables/t/rows?where=id.eq.{replace_a_third(c, 't')[0]}"
    assert c.call("DELETE", path).ok().json()["rows"] == 1
    await_checkpoint(c, "t")
    lose_lists_and_restore(c)
    back = c.call("GET", path).ok().lines()
    expect(not back, f"the deleted key had v=2, and is back as {back}")


main(case)
