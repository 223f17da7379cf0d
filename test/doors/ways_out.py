"""The doors by which rows are read, looked up and deleted."""

import itertools
import json
import random
from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc
from shapes import Data, check_frame
from trial import ARROW, CSV, NDJSON, Trial, door


@door("out: HTTP Arrow, keyed table", ARROW, lambda data, body: check_arrow(body, data.frame), True)
@door("out: HTTP Arrow", ARROW, lambda data, body: check_arrow(body, data.frame))
@door("out: HTTP CSV", CSV, Data.check_csv)
@door("out: HTTP NDJSON", NDJSON, Data.check_ndjson)
def get(trial: Trial, kind: str, check: Callable[[Data, bytes], None], keyed: bool = False) -> None:
    table = trial.shared(keyed)
    with trial.timed():
        body = trial.node.call("GET", f"/v1/tables/{table}/rows", headers={"Accept": kind})
    check(trial.data, body)


def check_arrow(body: bytes, want: pa.Table) -> None:
    check_frame(pa.ipc.open_stream(body).read_all(), want)


@door("out: HTTP follow")
def follow(trial: Trial) -> None:
    table = trial.shared()
    with trial.timed():
        body = trial.node.call("GET", f"/v1/tables/{table}/rows?follow=true&limit={len(trial.data.rows)}")
    trial.data.check_ndjson(body)


@door("out: read command")
def read_by_command(trial: Trial) -> None:
    trial.data.check_ndjson(trial.command("read", trial.shared(), "--format", "ndjson"))


@door("out: Go Follow", "follow")
@door("out: Go Rows", "rows")
@door("out: Kafka", "consume")
def to_go(trial: Trial, name: str) -> None:
    trial.data.check_ndjson(trial.go(name, trial.shared()))


@door("out: Python read")
def read(trial: Trial) -> None:
    table = trial.shared()
    with trial.timed():
        frame = trial.client.read(table)
    check_frame(frame, trial.data.frame)


@door("out: Python follow")
def resume_following(trial: Trial) -> None:
    table = trial.shared()
    with trial.timed():
        rows = list(itertools.islice(trial.client.follow(table, after=1, generation=trial.client.generation(table)), len(trial.data.rows)))
    trial.data.check_dicts(rows)


@door("out: DuckDB, keyed table", True)
@door("out: DuckDB", False)
def select(trial: Trial, keyed: bool) -> None:
    table = trial.shared(keyed)
    with trial.duckdb() as db, trial.timed():
        frame = db.execute(f"FROM turntable.default.{table}").to_arrow_table()
    check_frame(frame, trial.data.frame)


@door("out: PyIceberg, keyed table", True)
@door("out: PyIceberg", False)
def scan(trial: Trial, keyed: bool) -> None:
    table, catalog = trial.shared(keyed), trial.pyiceberg()
    with trial.timed():
        frame = catalog.load_table(f"default.{table}").scan().to_arrow()
    check_frame(frame, trial.data.frame)


@door("lookup: 100 in turn, keyed table", True)
@door("lookup: 100 in turn", False)
def look_up(trial: Trial, keyed: bool) -> None:
    table, ids = trial.shared(keyed), random.Random(1).choices(range(len(trial.data.rows)), k=100)
    with trial.timed():
        bodies = [trial.node.call("GET", f"/v1/tables/{table}/rows?where=id.eq.{i}", headers={"Accept": ARROW}) for i in ids]
    for i, body in zip(ids, bodies):
        check_arrow(body, trial.data.frame.slice(i, 1))


@door("lookup: a list of 200")
def look_up_list(trial: Trial) -> None:
    table, ids = trial.shared(), random.Random(2).choices(range(len(trial.data.rows)), k=200)
    with trial.timed():
        frame = trial.client.read(table, where=["id.in." + json.dumps(ids)])
    check_frame(frame, trial.data.frame.take(sorted(set(ids))))


def busiest_customer(data: Data) -> str:
    return max(pc.value_counts(data.frame["customer"]).to_pylist(), key=lambda found: found["counts"])["values"]


@door("delete: half the customers, keyed table", "ge", True)
@door("delete: half the customers", "ge", False)
@door("delete: the busiest customer", "eq", False)
def delete(trial: Trial, operator: str, keyed: bool) -> None:
    table, frame = trial.filled(keyed), trial.data.frame
    customer = busiest_customer(trial.data) if operator == "eq" else sorted(frame["customer"].to_pylist())[frame.num_rows // 2]
    left = frame.filter(pc.field("customer") != customer if operator == "eq" else pc.field("customer") < customer)
    with trial.timed():
        receipt = trial.client.delete(table, [f"customer.{operator}.{customer}"])
    assert receipt.rows == frame.num_rows - left.num_rows, f"the receipt counts {receipt.rows} rows"
    trial.check(table, left)


@door("delete: the busiest customer, DuckDB")
def delete_by_duckdb(trial: Trial) -> None:
    table, customer = trial.filled(), busiest_customer(trial.data)
    with trial.duckdb("iceberg/rw") as db, trial.timed():
        db.execute(f"DELETE FROM turntable.default.{table} WHERE customer = '{customer}'")
    trial.check(table, trial.data.frame.filter(pc.field("customer") != customer))
