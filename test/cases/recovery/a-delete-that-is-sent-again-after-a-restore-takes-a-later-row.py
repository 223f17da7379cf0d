"""docs/recovery.md, after a restore: clients send their requests again under the same names, and those that survived are duplicates.
The store loses only the tombstones of a keyed table's delete, before or after a checkpoint. The delete survives, so its repeat must not take the key's next row."""
from _durability_parts import (
    LONG,
    SHORT,
    await_checkpoint,
    keys,
    lose,
    must,
    restore_anyway,
    start,
    stop,
    tool,
)
from harness import Cluster, expect, main


def play(c: Cluster, table: str, number: int, archived: bool) -> None:
    columns = [{"name": "id", "type": "long", "required": True}, {"name": "val", "type": "string"}]
    c.call("PUT", f"/v1/tables/{table}", {"columns": columns, "key": ["id"]}).ok()
    requests = [
        lambda: c.append(table, [{"id": 1, "val": "old"}, {"id": 2, "val": "other"}], key="first"),
        lambda: c.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.1", headers={"Idempotency-Key": "delete"}),
        lambda: c.append(table, [{"id": 1, "val": "new"}], key="second"),
    ]
    for request in requests:
        request().ok()
    stop(c)
    if archived:
        start(c, SHORT)
        await_checkpoint(c, table)
        stop(c)
    lost = [key for key in keys(c, f"tables/{number}/") if key.endswith((".tombstones", ".parquet"))]
    assert len(lost) == 1 + archived, lost
    for key in lost:
        lose(c, key)
    must(restore_anyway(c, "--overwrite"))
    start(c, LONG)
    answers = [request().ok().json() for request in requests]
    rows = sorted((row["id"], row["val"]) for row in c.rows(table))
    expect(rows == [(1, "new"), (2, "other")], f"the repeats get {answers}, and {table} has {rows}")
    must(tool(c, "verify"))


def case() -> None:
    c = Cluster("--nodes 1")
    play(c, "archived", 1, True)
    play(c, "recent", 2, False)


main(case)
