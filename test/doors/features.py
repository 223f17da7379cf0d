"""Doors for the features that add work to a write or a read. Each has a plain door in ways_in or ways_out to compare with."""

import json
import uuid

import pyarrow as pa
import pyarrow.compute as pc
import turntable
from shapes import check_frame
from trial import Trial, door
from ways_out import busiest_customer


def confined(trial: Trial, right: str, customer: str) -> turntable.Client:
    asked = {"name": uuid.uuid4().hex, "right": right, "where": {"column": "customer", "value": customer}}
    return turntable.Client(trial.node.url, json.loads(trial.node.call("POST", "/v1/tokens", json.dumps(asked)))["token"])


@door("feature: a frame into filled columns")
def append_with_provenance(trial: Trial) -> None:
    table, frame = trial.new_name(), trial.data.frame
    trial.client.create_table(table, frame.schema, provenance=True)
    with trial.timed():
        trial.client.append(table, frame)
    got = trial.client.read(table)
    assert got["_turntable_writer"].null_count == got["_turntable_arrived"].null_count == 0
    check_frame(got.select(frame.column_names), frame)


@door("feature: a frame, by a token with where")
def append_confined(trial: Trial) -> None:
    table, frame = trial.create(), trial.data.frame
    frame = frame.set_column(1, "customer", pa.repeat("one", frame.num_rows))
    with confined(trial, "append", "one") as client, trial.timed():
        client.append(table, frame)
    trial.check(table, frame)


@door("feature: the busiest customer's rows, by a token with where", True)
@door("feature: the busiest customer's rows", False)
def read_one_customer(trial: Trial, by_token: bool) -> None:
    table, customer = trial.shared(), busiest_customer(trial.data)
    with confined(trial, "read", customer) as client:
        client.read(table, limit=1)  # A node has yet to learn of the token.
        with trial.timed():
            frame = client.read(table) if by_token else trial.client.read(table, where=[f"customer.eq.{customer}"])
    check_frame(frame, trial.data.frame.filter(pc.field("customer") == customer))


@door("feature: the newest rows of 200 customers", 200)
@door("feature: the newest row of a customer", 1)
def read_newest(trial: Trial, count: int) -> None:
    table, customers = trial.shared(), list(dict.fromkeys(row["customer"] for row in trial.data.rows))[:count]
    with trial.timed():
        frame = trial.client.read(table, where=["customer.in." + json.dumps(customers)], newest="customer", by="at")
    newest = {row["customer"]: row["id"] for row in sorted(trial.data.rows, key=lambda row: row["at"])}
    check_frame(frame, trial.data.frame.take(sorted(newest[customer] for customer in customers)))
