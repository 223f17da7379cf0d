# fails: joined, the table has the row
"""reference/load.md: "CSV loads as people save it". writing.md: "load does not guess".

Two exports are joined, as by cat. load refuses that only if the second header is among the first 200 lines, has no byte order mark,
and the table is new. Otherwise the header lands as a row, and a new table gets strings for all its numbers and times."""
from _loading import CLEAN, load
from harness import Cluster, expect, main

HEADER, ROWS = CLEAN.split("\n", 1)


def case():
    cluster = Cluster()
    clean = load(cluster, CLEAN)
    assert load(cluster, CLEAN * 2).stopped_naming("joined")
    cluster.create("notes", parcel="string", note="string")
    for what, text, table in (
        ("two files of 400 rows", f"{HEADER}\n{ROWS * 100}" * 2, None),
        ("two files with byte order marks", f"\ufeff{CLEAN}" * 2, None),
        ("two files for a table of strings", "parcel,note\nP1,fragile\n" * 2, "notes"),
    ):
        got = load(cluster, text, table=table)
        headers = [row for row in got.rows if row["parcel"].endswith("parcel")]
        expect(not headers, f"with {what} joined, the table has the row {headers[:1]}, and the columns {got.columns}. {got}")
        expect(table or got.status != 0 or got.columns == clean.columns, f"with {what} joined, the columns are {got.columns}")


main(case)
