# needs: readers
"""docs/reference/load.md, "What CSV means": a valid file loads without a flag, with just the columns and values that DuckDB and Python's csv find in it.
That holds even where its author may have meant something else, and the flags for those other meanings work."""
import csv
import io

import duckdb
from _loading import load
from harness import Cluster, expect, main

WORDS, THOUSANDS = "Leeds,North\nBath,South\nHull,East\n", "parcel,grams\nP1,1.200\nP2,3.050\n"
DITTOS = 'id,depot,grams\n1,Leeds,5\n2,",5\n{}3,York,5\n4,",6\n5,Hull,7\n'
FILES = {
    "a first row of words": WORDS,
    "1.200 between commas": THOUSANDS,
    "a quoted line break": 'id,address,grams\n1,"1 High St\nLeeds, UK",5\n2,York,6\n',
    "ditto marks around an empty line": DITTOS.format("\n"),
    "ditto marks around a short row": DITTOS.format("Bath\n"),
    "a leading quote and a later inch mark": 'id,note,n\n1,"big box,3\n2,small,4\n3,tube 12",5\n4,bag,6\n',
}


def case():
    c = Cluster("--nodes 1")

    def compare(what, text, *flags):
        (path := c.directory / "file.csv").write_text(text)
        found = duckdb.read_csv(str(path))
        by_duckdb = [dict(zip(found.columns, row)) for row in found.fetchall()]
        by_python = [{name: type(typed[name])(value) for name, value in row.items()} for row, typed in zip(csv.DictReader(io.StringIO(text)), by_duckdb, strict=True)]
        assert by_duckdb == by_python, f"{what}: DuckDB reads {by_duckdb}, and Python {by_python}"
        got = load(c, text, *flags)
        expect((got.status, got.rows) == (0, by_duckdb), f"with {what}, {got} Its rows are {got.rows}, and DuckDB's {by_duckdb}")

    for what, text in FILES.items():
        compare(what, text)
    expect(load(c, WORDS, "--no-header").values("column1") == ["Leeds", "Bath", "Hull"], "--no-header has lost the first row")
    expect(load(c, THOUSANDS, "--decimal-comma").values("grams") == [1200, 3050], "--decimal-comma has not read thousands")
    for flags in [], ["--keep-totals"]:
        got = load(c, DITTOS.format(""), *flags)
        expect(got.stopped_naming("--multiline"), f"with ditto marks between whole rows and {flags}, {got}")
    compare("ditto marks between whole rows", DITTOS.format(""), "--multiline")


main(case)
