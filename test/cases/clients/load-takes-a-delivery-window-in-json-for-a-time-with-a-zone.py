"""docs/reference/load.md: an inferred column has a type that holds all its values. From JSON, a delivery window becomes a timestamptz,
with its end for a zone that no place has. The control is the same value in CSV, where load stops."""
import json

from _loading import load
from harness import Cluster, expect, main

WINDOW = "2027-01-05 13:00-17:00"


def case():
    c = Cluster("--nodes 1")
    assert load(c, f"parcel,window\nP1,{WINDOW}\n").values("window") in (None, [WINDOW])
    got = load(c, json.dumps({"parcel": "P1", "window": WINDOW}) + "\n", suffix="json").values("window")
    expect(got in (None, [WINDOW]), f"the window {WINDOW} was stored as {got}")


main(case)
