"""docs/guarantees.md: damaged bytes fail what needs them, and other tables go on. A write that is refused for a former table's sake must name that table.

A table is dropped and made again, and the store loses the dropped one's manifest. A restore that gives it up must let the writes land again."""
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
    write,
)
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1", epoch_length=SHORT)
    c.create("scans")
    write(c, "scans", 1)
    await_checkpoint(c, "scans")
    stop(c)
    start(c, LONG)
    c.call("DELETE", "/v1/tables/scans").ok()
    c.create("scans")
    stop(c)
    lose(c, keys(c, "tables/1/manifests/")[-1])
    start(c)
    before = c.append("scans", [{"id": 2}], key="before")

    stop(c)
    must(restore_anyway(c, "--overwrite"))
    start(c)
    after = c.append("scans", [{"id": 3}], key="after")
    expect(after.status == 200 and tool(c, "verify").returncode == 0, f"after a restore, verify fails or a write gets {after.status} {after.text[:250]}")
    expect(before.status == 200 or "dropped" in before.text, f"a new write to the sound table gets {before.status} {before.text[:250]}")


main(case)
