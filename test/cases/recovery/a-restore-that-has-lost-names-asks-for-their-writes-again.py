"""docs/reference/restore.md: writes that are sent again from the time that a restore prints are there once.
The store loses a recent manifest with the names of two writes, the version log of its time, and the last write's pack."""
import datetime
import json
import time

from _durability_parts import (
    LONG,
    SHORT,
    await_checkpoint,
    ids,
    keys,
    lose,
    must,
    restore_anyway,
    start,
    stop,
    write,
)
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1", epoch_length=SHORT)
    c.create("t")
    acknowledged = {}

    def send(i: int) -> None:
        write(c, "t", i)
        acknowledged[i] = time.time()

    send(1)
    await_checkpoint(c, "t")
    first = keys(c, "tables/1/manifests/")
    send(2)
    await_checkpoint(c, "t")
    stop(c)
    start(c, LONG)
    send(3)
    stop(c)
    for key in first + keys(c, "packs/") + keys(c, "stamps/"):
        lose(c, key)
    advice = json.loads(must(restore_anyway(c, "--overwrite", "--json")).stdout)["evidence"][0]
    start(c)
    assert ids(c, "t") == [1, 2]
    if not advice.get("resend_unknown"):
        since = datetime.datetime.fromisoformat(advice["resend_from"]).timestamp()
        write(c, "t", *(i for i, at in acknowledged.items() if at >= since))
        expect(ids(c, "t") == [1, 2, 3], f"after the writes since {advice['resend_from']} are sent again, the table has {ids(c, 't')}")


main(case)
