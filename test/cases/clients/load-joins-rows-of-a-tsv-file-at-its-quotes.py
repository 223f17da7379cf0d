"""`load` takes CSV "as people save it". Tab-separated exports, as of MySQL, psql's \\copy or cut, quote nothing. Two fields that are ditto marks, or an opening quote and a later
inch mark, make one row of all the lines between them, and load succeeds. Each of those lines has just the header's number of tabs. The control has no quotes."""
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")

    def loaded(table, mark):
        path = c.directory / f"{table}.tsv"
        path.write_text("id\tdepot\tgrams\n" + "".join(f"{n}\t{mark if n in (10, 90) else 'Leeds'}\t5\n" for n in range(100)))
        return None if c.cli("load", "--table", table, path).returncode else len(c.rows(table))
    assert loaded("control", "ditto") == 100
    rows = loaded("scans", '"')
    expect(rows in (None, 100), f"load succeeds with {rows} of 100 rows")


main(case)
