"""O18, C7, C8: after a restore that may have lost rows, a table has a new generation, and "offsets jump past all that were given out". No offset ever has another record.

The cluster is restored from a copy of its store, takes writes, and has to be restored from the same copy again. Both restores make their generation and their jump
from the copy's epoch alone, so they make the same. A reader and a consumer go on without an error, and pass over acknowledged rows.
With CONTROL=1 the second restore is from a copy that was taken after the first."""
import json
import os
import shutil
import time

from _durability_parts import (
    await_store,
    copy_disk,
    lose_catalog,
    must,
    restore_anyway,
    start,
    swap_disk,
    write,
)
from _ingest_kafka import batch
from _kafka_wire import Wire
from harness import GENERATION, Cluster, expect, main


def go_on_from(c: Cluster, copy: str) -> None:
    time.sleep(12)
    failed = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    c.kill(*c.nodes)
    shutil.rmtree(c.directory / "lost", ignore_errors=True)
    shutil.copytree(c.directory / copy, c.directory / "next")
    swap_disk(c, "store", "lost", "next")
    assert await_store(c)
    lose_catalog(c)
    must(restore_anyway(c, "--failed-at", failed))
    start(c)


def produce(c: Cluster, ids: range) -> None:
    for n in ids:
        assert Wire(c).deliver("scans", batch([{"id": n}])) == 0


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("scans")
    write(c, "scans", 0)
    time.sleep(3)
    copy_disk(c, "store", "nightly")
    go_on_from(c, "nightly")
    time.sleep(3)
    copy_disk(c, "store", "later")
    produce(c, range(1, 6))
    read = c.call("GET", "/v1/tables/scans/rows").ok()
    version, generation, position = read.headers["Turntable-Version"], read.headers[GENERATION], Wire(c).offsets("scans", -1, [0])[0][2]

    go_on_from(c, "later" if os.environ.get("CONTROL") else "nightly")
    produce(c, new := range(100, 110))
    resumed = c.call("GET", f"/v1/tables/scans/rows?after={version}", headers={GENERATION: generation})
    unread = sorted(set(new) - {row["id"] for row in resumed.lines()}) if resumed.status == 200 else []
    consumed, at = set(), position
    for _ in range(5):
        code, _, records, at = Wire(c).fetch("scans", {0: at})[0]
        consumed |= {json.loads(record[3])["id"] for record in records if record[3] and record[3].startswith(b"{")}
    skipped = sorted(set(new) - consumed) if code == 0 else []
    expect(not unread and not skipped, f"a reader of generation {generation} gets {resumed.status} and never the rows {unread}; a consumer at offset {position} gets the code {code} and never the records {skipped}")


main(case)
