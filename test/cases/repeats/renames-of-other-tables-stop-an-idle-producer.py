# needs: kafka
# takes: 40
"""docs/reference/kafka.md: "A producer that comes back after any time goes on." A table was made anew once, before its producers began, and has had its name ever since.
Other tables are then renamed over 4,096 times, as dbt does in a few days, and one of their names has the same hash. New batches must land.
The repeat of a batch that is in a table which did lose its name must still be refused. Short epochs only save time."""
import concurrent.futures
import itertools

from _durability_parts import start, stop
from _ingest_kafka import Connection, Librdkafka, _crc32c, batch
from harness import Cluster, expect, main, wait_until

EPOCH, JOBS, NOTES = 0.5, 12, 4096


def rename_often(c, job):
    c.create(f"tmp_{job}_0")
    for n in range(NOTES // JOBS + 20):
        while c.call("PATCH", f"/v1/tables/tmp_{job}_{n}", {"name": f"tmp_{job}_{n + 1}"}).status not in (200, 404):
            pass


def remake(c, table):
    c.call("PATCH", f"/v1/tables/{table}", {"name": f"{table}_old"}).ok()
    c.create(table)
    for n in -1, 0:
        c.append(table, [{"id": n}]).ok()


def await_epochs(c):
    now = lambda: int(c.call("GET", "/v1/tables").ok().headers["Turntable-Epoch"])
    later = now() + 5
    assert wait_until(lambda: now() >= later, 60)


def send(producer, n, partition):
    producer.send({"id": n}, partition)
    assert wait_until(lambda: not producer.unanswered(), 60)
    return producer.answers[len(producer.answers) - 1]


def case():
    c = Cluster("--nodes 1", epoch_length=f"{EPOCH}s")
    twin = next(name for n in itertools.count() if _crc32c((name := f"model_{n}").encode()) % NOTES == _crc32c(b"scans") % NOTES)
    for table in "scans", "rotated", twin:
        c.create(table)
    remake(c, "scans")
    await_epochs(c)
    idle, silent = (Librdkafka(c, "scans", enable_idempotence=True) for _ in range(2))
    assert send(idle, 1, partition=0) == send(silent, 2, partition=0) == ""
    link = Connection(c)
    repeated = batch([{"id": 1}], link.new_id(), 0, 0)
    assert link.deliver("rotated", repeated) == 0
    c.call("PATCH", "/v1/tables/scans/columns/val", {"name": "note"}).ok()
    await_epochs(c)
    remake(c, "rotated"), remake(c, twin)
    with concurrent.futures.ThreadPoolExecutor(JOBS) as jobs:
        list(jobs.map(lambda job: rename_often(c, job), range(JOBS)))
    stop(c), start(c)  # Nodes remember which tables have had a name.

    errors = send(idle, 3, partition=0), send(silent, 4, partition=1)
    ids = [row["id"] for row in c.rows("scans")]
    expect(errors == ("", "") and ids == [-1, 0, 1, 2, 3, 4], f"new records for an idle and an unused partition got {errors}, and the table has {ids}")
    code = Connection(c).deliver("rotated", repeated)
    expect(len(c.rows("rotated")) == 2, f"a repeat got the code {code}, and has landed in both tables")


main(case)
