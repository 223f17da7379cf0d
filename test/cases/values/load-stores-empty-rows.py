"""A spreadsheet writes an empty row as a line of separators. `load` stores each as a row of nulls. It must pass over them, but over no row that has a value."""
from _loading import CLEAN, load
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    got = load(c, CLEAN + ",,,,0,,\n")
    expect(got.values("grams") == [1200, 80, 14500, 3050, 0], f"with a row that has only one value, {got}")

    got = load(c, CLEAN + ",,,,,,\n,,,,,,\n")
    expect(got.equals(load(c, CLEAN)), f"with 4 rows and 2 empty ones, {got}")


main(case)
