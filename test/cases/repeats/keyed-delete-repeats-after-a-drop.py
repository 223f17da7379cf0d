"""A keyed delete lands, and its answer is lost. The table is dropped and made again, and the repeat empties the new one.
The repeat must get 428 `generation_required`, which names `Turntable-Generation`."""
from _replaced import generation, replace
from harness import BARE, Cluster, expect, main


def case():
    c = Cluster()
    delete = lambda key, where, headers={}: c.call("DELETE", f"/v1/tables/scans/rows?where={where}", headers={"Idempotency-Key": key, **headers}, node=1)
    left = lambda: [row["id"] for row in c.rows("scans")]
    c.create("scans")
    c.append("scans", [{"id": 0}]).ok()
    delete("case-17", "id.ge.0").ok()
    replace(c, "scans")
    c.append("scans", [{"id": i} for i in (1, 2, 3)]).ok()
    other = delete("case-18", "id.eq.3")
    expect(other.status == 200 and left() == [1, 2], f"a delete under a new key got {other.status} {other.text}")
    repeat = delete("case-17", "id.ge.0", BARE)
    expect(repeat.status == 428 and "Turntable-Generation" in repeat.text and left() == [1, 2], f"the new table has {len(left())} of its 2 rows. The repeat got {repeat.status} {repeat.text}")
    meant = delete("case-17", "id.ge.0", generation(c, "scans"))
    expect(meant.status == 200 and left() == [], f"with the new table's generation, the delete got {meant.status} {meant.text}")


main(case)
