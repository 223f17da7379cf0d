# fails: load made a string column of each of
"""reference/load.md: "If a column would be a string only because of NA, NULL, (5) or the like, load stops and asks."

It does not for a dash, for pandas' NaT, for MySQL's 0000-00-00, or for NA after a space. Nor does it if --day-first or --decimal-point
turns out to be the wrong one of its pair. The column becomes a string, whose type can't be changed later."""
from _loading import load
from harness import Cluster, expect, main

FILES = (
    (["1200", "80", "-", "14500"], []),
    (["1200", "80", " NA", "14500"], []),
    (["2027-01-05", "2027-01-06", "NaT"], []),
    (["2027-01-05", "2027-01-06", "0000-00-00"], []),
    (["01/02/2027", "01/31/2027"], ["--day-first"]),
    (["1,5", "2,25"], ["--decimal-point"]),
)


def becomes_a_string(cluster, values, flags):
    got = load(cluster, "parcel;value\n" + "".join(f"P{i};{value}\n" for i, value in enumerate(values)), *flags)
    return dict(got.columns).get("value") == "string"


def case():
    cluster = Cluster()
    assert not becomes_a_string(cluster, ["1200", "80", "NA", "14500"], [])
    misread = [file for file in FILES if becomes_a_string(cluster, *file)]
    expect(not misread, f"load made a string column of each of {misread}")


main(case)
