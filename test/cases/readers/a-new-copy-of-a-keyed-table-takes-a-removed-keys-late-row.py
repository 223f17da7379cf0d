# fails: the copy has the keys \[1\], and the table has none
"""docs/tables.md: a copy that is built from a keyed table's changes is right. This one begins with a read of the table, as a reader must after a 410.
That read does not show the removals which the table remembers, and the changes have a late row that one of them keeps out. The control has read the removal."""
from _copies import keyed
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "t", "at:long:required", flags="--newest-by at")
    removed = c.append("t", [{"id": 1, "at": 5, "_turntable_deleted": True}]).ok().json()["version"]
    c.append("t", [{"id": 1, "at": 3}]).ok()

    def keys_of_copy(*reads: str) -> list[int]:
        changes = sorted((row for read in reads for row in c.rows("t", read)), key=lambda row: row["at"])
        return [key for key, row in {row["id"]: row for row in changes}.items() if not row.get("_turntable_deleted")]

    assert c.rows("t") == [] and keys_of_copy("?after=0") == [], "the control"
    kept = keys_of_copy(f"?version={removed}", f"?after={removed}")
    expect(not kept, f"the copy has the keys {kept}, and the table has none")


main(case)
