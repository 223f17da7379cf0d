"""Times a Kafka consumer of a large keyed table beside seven deletes a second. Run it as `make doors` runs time_doors.py."""

import concurrent.futures
import os
import pathlib
import random
import tempfile
import threading
import time

import local
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json
from processes import wait_until
from shapes import Data
from trial import Trial

ROWS, PIECE, DELETES_A_SECOND = 3_000_000, 100_000, 7
SPARED = 300  # The consumer stops so far before the end, since it gets fewer rows than were written.


def keep_deleting(trial: Trial, table: str, gone: list[int], stop: threading.Event) -> None:
    due = time.monotonic()
    while not stop.wait(max(0, (due := due + 1 / DELETES_A_SECOND) - time.monotonic())):
        key = random.randrange(ROWS)
        trial.client.delete(table, [f"id.eq.{key}"])
        gone.append(key)


def measure(trial: Trial) -> None:
    skewed = pc.floor(pc.divide(1.0, pc.add(pc.random(ROWS), 1e-5))).cast("int64").cast("string")
    frame = pa.table({"id": pa.array(range(ROWS)), "who": pc.binary_join_element_wise("c", skewed, "-"), "v": pc.random(ROWS)})
    trial.client.create_table("k", frame.schema, key=["id"])
    for first in range(0, ROWS, PIECE):
        version = trial.client.append("k", frame.slice(first, PIECE)).version
    assert wait_until(lambda: b'"checkpoint"' in trial.node.call("GET", f"/v1/tables/k/versions?after={version}"), 120)
    gone, stop = list[int](), threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        deleting = pool.submit(keep_deleting, trial, "k", gone, stop)
        time.sleep(2)
        before = pa.array(list(gone), pa.int64())
        try:
            lines = trial.go("consume", "k", count=ROWS - SPARED)
        finally:
            stop.set()
        deleting.result()
    removes = pc.field("_turntable_deleted")
    got = pyarrow.json.read_json(pa.BufferReader(lines)).filter(removes.is_null() | ~removes).select(frame.column_names).cast(frame.schema)
    assert got.equals(frame.take(got["id"])) and pc.count_distinct(got["id"]).as_py() == got.num_rows >= ROWS - SPARED - len(gone)
    assert not pc.any(pc.is_in(got["id"], before)).as_py(), "a deleted row came"
    print(f"{trial.seconds:.2f} s, and {trial.node_seconds:.2f} s of the nodes' CPU")


if __name__ == "__main__":
    os.environ["TURNTABLE_EPOCH_LENGTH"] = "2s"
    with tempfile.TemporaryDirectory() as directory, local.up(directory, 0):
        measure(Trial(pathlib.Path(directory), Data.make("narrow", 1, 1)))
