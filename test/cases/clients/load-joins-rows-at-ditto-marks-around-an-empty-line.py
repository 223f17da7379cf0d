# fails: load succeeds with 3 of 5 rows
"""docs/reference/load.md: load stops at quotes that would join whole rows into one value, if they are ditto marks. Not if an empty line, which it otherwise passes over, lies between them."""
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")

    def loaded(table, gap):
        path = c.directory / f"{table}.csv"
        path.write_text(f'id,depot,grams\n1,Leeds,5\n2,",5\n{gap}3,York,5\n4,",6\n5,Hull,7\n')
        return None if c.cli("load", "--table", table, path).returncode else len(c.rows(table))
    assert loaded("control", "") is None
    rows = loaded("scans", "\n")
    expect(rows in (None, 5), f"load succeeds with {rows} of 5 rows")


main(case)
