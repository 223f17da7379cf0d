"""docs/reference/load.md: a new column gets the first type "that holds all its values with every digit". docs/writing.md: load "does not guess".

A column has delivery windows, such as `2027-01-05 08:00-12:00`. load takes each window's end for a zone, even -17:00 or -21:00, which no place has,
and stores another time, often of another day. It says nothing. The last release kept the text. The control has "to" for the hyphen."""
from _loading import load
from harness import Cluster, expect, main

WINDOWS = ["2027-01-05 08:00-12:00", "2027-01-05 13:00-17:00", "2027-01-06 9:00-11:30", "2027-01-06 18:00-21:00"]


def case():
    c = Cluster("--nodes 1")

    def loaded(windows):
        return load(c, "parcel,slot\n" + "".join(f"P{n},{window}\n" for n, window in enumerate(windows)))

    in_words = [window[:-6] + " to " + window[-5:] for window in WINDOWS]
    assert loaded(in_words).values("slot") == in_words
    got = loaded(WINDOWS)
    expect(got.values("slot") == WINDOWS or got.stopped_naming("slot"), f"load stored the delivery windows as {got.values('slot')}")


main(case)
