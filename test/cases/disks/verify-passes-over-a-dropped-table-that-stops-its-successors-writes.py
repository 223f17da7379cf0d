"""docs/recovery.md: `verify` "names each damaged or missing object". docs/guarantees.md: damaged bytes fail what needs them, and other tables go on.

A table is dropped and made again. The store then loses the dropped table's manifest. New writes to the sound table fail, since they are first looked for
in the dropped one, and `verify` finds nothing wrong. With CONTROL=1 nothing is lost."""
import os

from _durability_parts import (
    LONG,
    SHORT,
    await_checkpoint,
    keys,
    lose,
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
    write(c, "scans", 2)
    stop(c)
    if not os.environ.get("CONTROL"):
        lose(c, keys(c, "tables/1/manifests/")[-1])
    start(c)

    names = {"a key": {"Idempotency-Key": "new"}, "a sequence": {"Turntable-Producer": "york", "Turntable-Sequence": "1"}}
    answers = {kind: c.append("scans", [{"id": 3}], headers=name) for kind, name in names.items()}
    refused = {kind: f"{answer.status} {answer.text[:250]}" for kind, answer in answers.items() if answer.status != 200}
    checked = tool(c, "verify")
    expect(not refused or checked.returncode, f"verify passes, while new writes to the sound table get {refused}")


main(case)
