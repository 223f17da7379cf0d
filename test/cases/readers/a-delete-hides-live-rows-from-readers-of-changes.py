"""P144 and P146. A delete in a keyed table goes by the rows that a read shows. Here it matches only late rows, which no read ever showed.
It takes those that land while it searches, and a read with `after` then leaves out the live rows of their keys."""
import threading

from harness import Cluster, expect, main

KEYS = 400


def case() -> None:
    c = Cluster("--nodes 2 --store-latency 15ms")
    columns = [{"name": name, "type": "long", "required": True} for name in ("id", "at")]
    c.call("PUT", "/v1/tables/t", {"columns": columns, "key": ["id"], "newest_by": "at"}).ok()
    live = [{"id": key, "at": 10} for key in range(KEYS)]
    c.append("t", live).ok()

    def write_late_rows(first: int) -> None:
        for key in range(first, KEYS, 4):
            c.append("t", [{"id": key, "at": 1}]).ok()
    writers = [threading.Thread(target=write_late_rows, args=[n]) for n in range(4)]
    for writer in writers:
        writer.start()
    deleted = 0
    while any(writer.is_alive() for writer in writers):
        deleted += c.call("DELETE", "/v1/tables/t/rows?where=at.eq.1").ok().json()["rows"]

    expect(c.rows("t") == live, "the table has changed")
    changed = {row["id"] for row in c.rows("t", "?after=0") if row["at"] == 10}
    expect(len(changed) == KEYS, f"a read of all changes lacks the live rows of {KEYS - len(changed)} keys, and the deletes counted {deleted} rows")


main(case)
