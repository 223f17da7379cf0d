# takes: 40
"""B1, O13, O14: `restore --accept-loss` names each loss and "keeps everything else". For a lost pack, "a new version deletes the rows of that pack's writes".

A keyed table has five keys. One write replaces three of them, and two more come too late to win. The owner settles the table, and the store loses that one write's pack.
The restore names only that write, but the three keys then have no row at all: the sound rows of the other writes stay removed, and will be erased.
With CONTROL=1 the nodes stop before the settlement, and the same loss leaves all five keys."""
import os

from _durability_parts import keys, lose, must, restore_anyway, start, stop
from harness import Cluster, expect, in_time, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1")
    columns = [{"name": "id", "type": "long", "required": True}, {"name": "at", "type": "long", "required": True}]
    c.call("PUT", "/v1/tables/parcels", {"columns": columns, "key": ["id"], "newest_by": "at"}).ok()
    c.append("parcels", [{"id": n, "at": 1} for n in range(5)], key="first").ok()
    earlier = set(keys(c, "packs/"))
    c.append("parcels", [{"id": n, "at": 9} for n in range(3)], key="lost").ok()
    lost = set(keys(c, "packs/")) - earlier
    c.append("parcels", [{"id": n, "at": 5} for n in range(2)], key="late").ok()
    kinds = lambda: [version["kind"] for version in c.versions("parcels")]
    if not os.environ.get("CONTROL"):
        assert wait_until(lambda: "settle" in kinds(), 100)
    in_time("checkpoint" not in kinds() and ("settle" in kinds()) != bool(os.environ.get("CONTROL")), kinds())
    stop(c)
    for key in lost:
        lose(c, key)
    said = must(restore_anyway(c, "--overwrite")).said
    assert '"lost"' in said and '"first"' not in said and '"late"' not in said
    start(c)

    repeats = [c.append("parcels", [{"id": n, "at": at} for n in range(count)], key=key).ok().json().get("duplicate") for key, at, count in [("first", 1, 5), ("late", 5, 2)]]
    got = {row["id"]: row["at"] for row in c.rows("parcels")}
    expect(got == {0: 5, 1: 5, 2: 1, 3: 1, 4: 1}, f"the restore named only the write 'lost', but of five keys the table has {got}. The other writes' repeats are duplicates: {repeats}")


main(case)
