# takes: 3
"""docs/reference/load.md: "CSV loads as people save it", and `load` "accepts any line ends".

On Windows, Python's csv.writer on a file that was opened without newline="" ends its lines with CR CR LF. If the file has one column,
`load` adds a row of null after every line, and succeeds. The controls have two columns, or CR LF."""
import csv

from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")

    def loaded(table, rows, newline):
        path = cluster.directory / f"{table}.csv"
        with open(path, "w", newline=newline) as file:
            csv.writer(file).writerows(rows)
        return None if cluster.cli("load", path).returncode else [row["parcel"] for row in cluster.rows(table)]

    want, windows = ["P1", "P2", "P3"], "\r\n"
    one = [["parcel"], *([parcel] for parcel in want)]
    assert loaded("plain", one, "") == want
    assert loaded("two", [["parcel", "grams"], *([parcel, 5] for parcel in want)], windows) == want
    got = loaded("one", one, windows) or want
    expect(got == want, f"load invented {got.count(None)} rows of null: {got}")


main(case)
