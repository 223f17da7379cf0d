# fails: with a footer, load exited with 0
"""reference/load.md: "CSV loads as people save it". writing.md: "load does not guess".

A report has a line of text below its table, after an empty row. A spreadsheet saves it with as many separators as the rows have.
load skips such a line above the table. Below it, the line lands as a row, and makes a string of a first column of numbers."""
from _loading import load
from harness import Cluster, expect, main

TABLE = "id,depot,grams\n1,Leeds,1200\n2,York,80\n3,Hull,14500\n"
NOTE = "Exported on 5 January 2027,,\n"


def case():
    cluster = Cluster()
    clean = load(cluster, TABLE)
    assert load(cluster, f"{NOTE},,\n{TABLE}").equals(clean)
    got = load(cluster, f"{TABLE},,\n{NOTE}")
    expect(got.equals(clean) or got.stopped_naming("line 6"), f"with a footer, {got} The last row is {got.rows[-1:]}")


main(case)
