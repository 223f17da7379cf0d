"""docs/reference/load.md: load "accepts any line ends". Python's csv on Windows ends lines with CR CR LF. In such a file every row counts as standing below a gap,
so any row with just one value of two words, anywhere in the file, stops the load as "a note". With CONTROL=old the last release plays it, and loads the file."""
import os

from _known_builds import build
from _loading import load
from harness import Cluster, expect, main

FILE = "name,phone\nAl Brown,x1\nBo Clark,\nCy Dunn,x3\n"


def case():
    if os.environ.get("CONTROL"):
        build("143dcc3b")
    c = Cluster("--nodes 1")
    got = load(c, FILE.replace("\n", "\r\r\n"))
    expect(got.equals(load(c, FILE.replace("\n", "\r\n"))), f"with CR CR LF, {got}")


main(case)
