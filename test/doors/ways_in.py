"""The doors by which rows come in. Each fills a table, which is then read back."""

import gzip
import json
import uuid
from collections.abc import Callable

import pyarrow as pa
import pyarrow.parquet
from shapes import Data
from trial import ARROW, CSV, NDJSON, Trial, door

SMALL_WRITE = 10  # rows, as in godoors


@door("in: HTTP NDJSON, keyed table", NDJSON, Data.ndjson, "", True)
@door("in: HTTP Arrow", ARROW, Data.arrow)
@door("in: HTTP CSV", CSV, Data.csv)
@door("in: HTTP JSON array", "application/json", lambda data: b"[" + b",".join(data.lines) + b"]")
@door("in: HTTP NDJSON, zstd", NDJSON, lambda data: pa.compress(data.ndjson(), "zstd", asbytes=True), "zstd")
@door("in: HTTP NDJSON, gzip", NDJSON, lambda data: gzip.compress(data.ndjson(), 1), "gzip")
@door("in: HTTP NDJSON", NDJSON, Data.ndjson)
def post(trial: Trial, kind: str, encode: Callable[[Data], bytes], encoding: str = "", keyed: bool = False) -> None:
    bodies = [encode(piece) for piece in trial.data.pieces]
    headers = {"Content-Type": kind} | ({"Content-Encoding": encoding} if encoding else {})
    with trial.filling(keyed) as table, trial.timed():
        for body in bodies:
            trial.node.call("POST", f"/v1/tables/{table}/rows", body, headers | {"Idempotency-Key": uuid.uuid4().hex})


@door("in: HTTP /v1/writes")
def post_bundles(trial: Trial) -> None:
    with trial.filling() as table:
        def write(lines: list[bytes]) -> bytes:
            return json.dumps({"_turntable_write": {"table": table, "key": uuid.uuid4().hex}}).encode() + b"\n" + b"".join(lines)

        bundles = [[write(piece.lines[i:i + SMALL_WRITE]) for i in range(0, len(piece.lines), SMALL_WRITE)] for piece in trial.data.pieces]
        with trial.timed():
            for writes in bundles:
                while writes:
                    answers = trial.node.call("POST", "/v1/writes", b"".join(writes), {"Content-Type": NDJSON}).splitlines()
                    writes = [sent for sent, answer in zip(writes, answers, strict=True) if json.loads(answer)["status"] == 429]


@door("in: Go, 200 writers of ten rows, own keys", "named")
@door("in: Go, 200 writers of ten rows", "unnamed")
@door("in: Go writer", "writer")
@door("in: Go Append", "append")
@door("in: Kafka", "produce")
def from_go(trial: Trial, name: str) -> None:
    with trial.filling() as table:
        trial.go(name, table, trial.data.ndjson())


@door("in: Python dicts")
def append_dicts(trial: Trial) -> None:
    pieces = trial.data.pieces
    with trial.filling() as table, trial.timed():
        for piece in pieces:
            trial.client.append(table, piece.rows)


@door("in: Python frame")
def append_frame(trial: Trial) -> None:
    with trial.filling() as table, trial.timed():
        trial.client.append(table, trial.data.frame)


@door("in: Python writer")
def append_to_writer(trial: Trial) -> None:
    rows = trial.data.rows
    with trial.filling() as table, trial.timed(), trial.client.writer() as writer:
        for i in range(0, len(rows), SMALL_WRITE):
            writer.append(table, rows[i:i + SMALL_WRITE])


@door("in: Python writer, merged rows")
def add_to_writer(trial: Trial) -> None:
    with trial.filling() as table, trial.timed(), trial.client.writer() as writer:
        for row in trial.data.rows:
            writer.add(table, row)


@door("in: Python, 200 writes in turn, own keys", True)
@door("in: Python, 200 writes in turn", False)
def append_in_turn(trial: Trial, named: bool) -> None:
    table, rows = trial.create(), trial.data.rows[:200]
    with trial.timed():
        for row in rows:
            trial.client.append(table, row, key=uuid.uuid4().hex if named else None)
    trial.check(table, trial.data.frame.slice(0, len(rows)))


def parquet(data: Data) -> bytes:
    sink = pa.BufferOutputStream()
    pyarrow.parquet.write_table(data.frame, sink)
    return sink.getvalue().to_pybytes()


@door("in: load Parquet", parquet)
@door("in: load NDJSON", Data.ndjson)
@door("in: load CSV", Data.csv)
def load(trial: Trial, encode: Callable[[Data], bytes]) -> None:
    path = trial.directory / "input"
    path.write_bytes(encode(trial.data))
    with trial.filling() as table:
        trial.command("load", "--table", table, path)


@door("in: load NDJSON, new table", Data.ndjson)
@door("in: load CSV, new table", Data.csv)
def load_and_infer(trial: Trial, encode: Callable[[Data], bytes]) -> None:
    path, table = trial.directory / "input", trial.new_name()
    path.write_bytes(encode(trial.data))
    trial.command("load", "--table", table, path)
    # The inferred types are not the frame's, so the values go through CSV into a table that has those.
    path.write_bytes(trial.node.call("GET", f"/v1/tables/{table}/rows", headers={"Accept": CSV}))
    with trial.filling() as copy:
        Trial(trial.directory, trial.data).command("load", "--table", copy, path)


@door("in: DuckDB INSERT")
def insert(trial: Trial) -> None:
    with trial.duckdb("iceberg/rw") as db, trial.filling() as table, trial.timed():
        db.register("frame", trial.data.frame).execute(f"INSERT INTO turntable.default.{table} FROM frame")


@door("in: PyIceberg append")
def append_by_pyiceberg(trial: Trial) -> None:
    catalog = trial.pyiceberg("iceberg/rw")
    with trial.filling() as table, trial.timed():
        catalog.load_table(f"default.{table}").append(trial.data.frame)
