"""docs/guarantees.md: the store alone gives back each write. That holds for a promoted mirror before any node has run on it, and a promotion names what the mirror's own store has lost."""
from _durability_parts import (
    add_copy,
    add_part,
    ids,
    lose,
    must,
    restore_anyway,
    tool,
    write,
)
from _regions import listing, lose_the_region, mirror_once, move_nodes, promote, verify
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    for table in "scans", "other", "empty":
        c.create(table)
    token = c.new_token("depot", "read")
    write(c, "scans", 1, 2)
    write(c, "other", 1)
    mirror_once(c, copy)
    first = set(listing(c, "copy"))
    write(c, "scans", 3)
    mirror_once(c, copy)
    lose_the_region(c)

    damaged = add_copy(c, "damaged", 9105, of="copy")
    (last,) = (key for key in set(listing(c, "damaged")) - first if key.endswith(".bundle"))
    lose(c, last, "damaged")
    catalog = add_part(c, "for-damaged", "catalog", 9130)
    done = tool(c, "restore", "--promote", catalog=catalog, store=damaged, bare=True)
    expect(done.returncode == 1 and "scans" in done.said and "--accept-loss" in done.said, f"the promotion of a mirror that has lost a bundle: {done.said}")
    report = promote(c, damaged, "--accept-loss", name="for-damaged")
    rows = {t["table"].removeprefix("default."): t["rows"] for t in report["tables"]}
    expect(rows == {"scans": 2, "other": 1, "empty": 0} and report.get("resend_from"), f"with --accept-loss it gives {report}")

    promote(c, copy)
    c.kill("spare")
    must(restore_anyway(c, catalog=add_part(c, "third", "catalog", 9120), store=copy, bare=True))
    move_nodes(c, copy, catalog="third")
    got = [ids(c, table, token=token) for table in ("scans", "other", "empty")]
    expect(got == [[1, 2, 3], [1], []], f"a restore of the promoted store gives {got}")
    verify(c, copy, "third")


main(case)
