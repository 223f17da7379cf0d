"""A file without a header loses its first row, whose values become the columns' names, and `load` exits with 0.
It must load all the rows, or stop with nothing loaded and name `--no-header`. What it then calls the columns is free."""
from _loading import load
from harness import Cluster, expect, main

BARE, ROWS = "P1,Leeds,1200\nP2,York,80\nP3,Hull,95\n", [["P1", "Leeds", 1200], ["P2", "York", 80], ["P3", "Hull", 95]]


def case() -> None:
    c = Cluster("--nodes 1")
    whole = lambda got: got.status == 0 and [list(row.values()) for row in got.rows] == ROWS
    got = load(c, "parcel,depot\nP1,Leeds\nP2,York\n")
    expect(got.values("depot") == ["Leeds", "York"], f"with an ordinary header over text, {got}")

    got = load(c, BARE)
    expect(whole(got) or got.stopped_naming("--no-header"), f"with 3 rows and no header, {got}")
    got = load(c, BARE, "--no-header")
    expect(whole(got), f"with --no-header, {got}")
    got = load(c, "depot,2026,2027\nLeeds,1200,1300\nYork,80,95\n", "--header")
    expect(got.values("2027") == [1300, 95], f"with --header and years as names, {got}")


main(case)
