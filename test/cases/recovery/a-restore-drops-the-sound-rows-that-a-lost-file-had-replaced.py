# takes: 40
"""As a-restore-drops-the-sound-rows-that-a-lost-write-had-replaced, but the lost write is in a data file, and its settlement is archived too.
Keys that a user has deleted or removed since must stay so, even if the lost write had their last rows. One table has newest_by, and one has none."""
from _copies import keyed
from _durability_parts import (
    LONG,
    await_checkpoint,
    keys,
    lose,
    must,
    restore_anyway,
    start,
    stop,
    tool,
)
from harness import Cluster, expect, in_time, main, wait_until

TABLES = {"ranked": "--newest-by at", "plain": ""}


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="1s")

    def write(name: str, *rows: dict) -> None:
        for table in TABLES:
            c.append(table, list(rows), key=name).ok()
        for table in TABLES:
            await_checkpoint(c, table)

    def files() -> set[str]:
        return {key for key in keys(c, "tables/") if "/data/" in key}

    def shown(table: str) -> dict[int, int]:
        return {row["id"]: row["at"] for row in c.rows(table)}

    for table, flags in TABLES.items():
        keyed(c, table, "at:long:required", flags=flags)
    write("first", *({"id": n, "at": 1} for n in range(6)))
    earlier, lost_rows = files(), [{"id": n, "at": 9} for n in range(4)]
    write("lost", *lost_rows)
    lost = files() - earlier
    write("removal", {"id": 1, "at": 10, "_turntable_deleted": True})
    for table in TABLES:
        c.call("DELETE", f"/v1/tables/{table}/rows?where=id.in.[2,4]").ok()
    for table in TABLES:
        assert wait_until(lambda table=table: [v["kind"] for v in c.versions(table) if v["kind"] != "checkpoint"][-1] == "settle", 100)
        await_checkpoint(c, table)
    stop(c)
    for key in [*lost, *keys(c, "packs/")]:
        lose(c, key)
    said = must(restore_anyway(c, "--overwrite")).said
    in_time(all(key in said for key in lost), "the files had been compacted")
    must(tool(c, "verify"))
    for epoch_length in LONG, "250ms":
        start(c, epoch_length)
        for table in TABLES:
            if epoch_length != LONG:
                assert wait_until(lambda table=table: [v["kind"] for v in c.versions(table) if v["kind"] != "checkpoint"][-1] == "settle", 100)
            expect(shown(table) == {0: 1, 3: 1, 5: 1}, f"{table} shows {shown(table)}")
            expect(c.append(table, lost_rows, key="lost").status == 422, f"the repeat would bring a deleted key back to {table}, and is not refused")
        stop(c)
    must(tool(c, "verify"))


main(case)
