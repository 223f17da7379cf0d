"""Dates such as 13/01/2027 become a string column without a word, so 01/02/2027 sorts before them. `load` must read them as dates, or stop with nothing loaded
and name `--day-first`. Where no day is above 12, it must stop. Text that only resembles dates stays text."""
from _loading import load
from harness import Cluster, expect, main


def file(*values: str) -> str:
    return "parcel,shipped\n" + "".join(f"P{i},{value}\n" for i, value in enumerate(values))


def case() -> None:
    c = Cluster("--nodes 1")
    for values in ["2027-01-04", "2027-02-01"], ["04/01/2027", "45/77/1003", "by hand"]:
        got = load(c, file(*values))
        expect(got.values("shipped") == values, f"with {values}, {got}")

    got = load(c, file("04/01/2027", "13/01/2027", "01/02/2027"))
    expect(got.equals(load(c, file("2027-01-04", "2027-01-13", "2027-02-01"))) or got.stopped_naming("--day-first"), f"the dates are {got.values('shipped')}: {got}")
    either = file("04/01/2027", "01/02/2027")
    got = load(c, either)
    expect(got.stopped_naming("--day-first"), f"dates that can be read in two ways became {got.values('shipped')}: {got}")
    for flag, dates in {"--day-first": ("2027-01-04", "2027-02-01"), "--month-first": ("2027-04-01", "2027-01-02")}.items():
        got = load(c, either, flag)
        expect(got.equals(load(c, file(*dates))), f"with {flag}, the dates are {got.values('shipped')}: {got}")


main(case)
