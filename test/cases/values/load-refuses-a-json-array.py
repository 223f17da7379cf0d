"""Most APIs export one JSON array of objects. A write over HTTP takes that, but `load` only says how to convert it. It must give a row for each object.
An array that is cut off must not pass for whole."""
import json

from _loading import expect_loaded, load
from harness import Cluster, expect, main

ROWS = [{"parcel": "P1", "grams": 1200, "note": "],[{"}, {"parcel": "P2", "grams": 9007199254740993, "note": None}]


def case() -> None:
    c = Cluster("--nodes 1")
    got = load(c, json.dumps(ROWS)[:-1] + "\n", suffix="json")
    expect(got.status != 0, f"with an array that has no end, {got}")
    expect_loaded(c, "an array on one line", json.dumps(ROWS), ROWS, suffix="json")
    expect_loaded(c, "an indented array", json.dumps(ROWS, indent=2) + "\n", ROWS, suffix="json")


main(case)
